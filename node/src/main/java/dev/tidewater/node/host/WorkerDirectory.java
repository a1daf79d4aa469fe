package dev.tidewater.node.host;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tidewater.node.problem.ProblemException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Keeps a second worker off a directory, whose files it would delete. The kernel frees it however a process ends. */
final class DirectoryLock implements AutoCloseable {
    private final FileChannel file;

    private DirectoryLock(FileChannel file) {
        this.file = file;
    }

    static DirectoryLock take(Path directory) {
        try {
            FileChannel file =
                    FileChannel.open(Files.createDirectories(directory).resolve("lock"), CREATE, WRITE);
            if (file.tryLock() == null) {
                file.close();
                throw new ProblemException("another worker is using " + directory + "; give each its own --dir");
            }
            return new DirectoryLock(file);
        } catch (IOException e) {
            throw new ProblemException("cannot use " + directory + " as a worker's directory: " + e, e);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
