package dev.tidewater.node.setup;

import com.sun.security.auth.module.UnixSystem;
import dev.tidewater.node.problem.ProblemException;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Keeps the machine's other users from reading a job's files, and from planting their own among them. */
public final class PrivateFiles {
    private static final Set<PosixFilePermission> OWNER_ONLY = Set.copyOf(PosixFilePermissions.fromString("rwx------"));

    private PrivateFiles() {}

    /** Creates a directory that only this user can enter. One that is there already is left as it is. */
    public static void create(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent == null || Files.isDirectory(directory)) {
            return;
        }
        Files.createDirectories(parent);
        try {
            Files.createDirectory(directory, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
        } catch (FileAlreadyExistsException e) {
            if (!Files.isDirectory(directory)) {
                throw e;
            }
        }
    }

    /** For a directory that holds nothing but our files, and that an older build may have made. */
    public static void createOrClose(Path directory) throws IOException {
        create(directory);
        requireOwn(directory);
        if (!isClosed(directory) && ownerOf(directory) == user()) {
            Files.setPosixFilePermissions(directory, OWNER_ONLY);
        }
    }

    public static boolean isClosed(Path directory) throws IOException {
        return OWNER_ONLY.containsAll(Files.getPosixFilePermissions(directory));
    }

    /** Throws if the file is there and belongs to neither this user nor root. */
    public static void requireOwn(Path file) throws IOException {
        if (Files.exists(file)) {
            requireOwner(file, ownerOf(file));
            requireOwner(file, ownerOf(file, LinkOption.NOFOLLOW_LINKS));
        }
    }

    private static void requireOwner(Path file, long owner) throws IOException {
        if (owner != 0 && owner != user()) {
            throw new ProblemException(
                    file + " belongs to another user (" + owner
                            + "), who could read the job's state or have you run their code; run this as that user, or choose another --dir");
        }
    }

    private static long ownerOf(Path file, LinkOption... options) throws IOException {
        return Integer.toUnsignedLong((Integer) Files.getAttribute(file, "unix:uid", options));
    }

    /** The JDK knows the number only of a user who has a name, and in a container there may be none. */
    private static long user() throws IOException {
        Path self = Path.of("/proc/self");
        return Files.exists(self) ? ownerOf(self) : new UnixSystem().getUid();
    }
}
