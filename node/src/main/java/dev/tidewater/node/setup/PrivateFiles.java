package dev.tidewater.node.setup;

import com.sun.security.auth.module.UnixSystem;
import dev.tidewater.node.problem.ProblemException;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Keeps the machine's other users from reading a job's files, and from planting their own among them. */
public final class PrivateFiles {
    private static final Set<PosixFilePermission> OWNER_ONLY = Set.copyOf(PosixFilePermissions.fromString("rwx------"));

    /** In such a directory, as in /tmp, users can rename only what is their own. */
    private static final int STICKY = 1 << 9;

    private PrivateFiles() {}

    /** Creates a directory that only this user can enter. One that is there already is left as it is. */
    public static void create(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent == null || Files.isDirectory(directory)) {
            return;
        }
        // Whatever the umask, nobody else may write above it.
        Files.createDirectories(
                parent, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwxr-xr-x")));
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

    /**
     * Throws if another user could put a directory of their own in this one's place, since every use goes by its path.
     * A directory that also holds this program is not looked at: whoever may change that can have us run anything.
     */
    public static void requireFixedPlace(Path directory) throws IOException {
        Path program = program();
        // This comes first because it fails on a loop of links.
        requireFixedWay(directory.toRealPath(), program);
        requireFixedWay(directory.toAbsolutePath(), program);
    }

    private static void requireFixedWay(Path path, Path program) throws IOException {
        Path above = path.getRoot();
        for (Path name : path) {
            if (!program.startsWith(above)) {
                requireOwn(above);
                if ((modeOf(above) & STICKY) == 0) {
                    requireNoOtherWriter(above);
                }
            }
            Path next = above.resolve(name);
            if (Files.isSymbolicLink(next)) {
                requireOwner(next, ownerOf(next, LinkOption.NOFOLLOW_LINKS));
                requireFixedWay(above.resolve(Files.readSymbolicLink(next)), program);
            }
            above = next;
        }
    }

    /** A group that is named after the owner counts as the owner, since many systems give each user such a group. */
    public static void requireNoOtherWriter(Path directory) throws IOException {
        PosixFileAttributes found = Files.readAttributes(directory, PosixFileAttributes.class);
        if (found.permissions().contains(PosixFilePermission.OTHERS_WRITE)) {
            throw writable("every user", directory, "o-w");
        }
        String group = found.group().getName();
        if (found.permissions().contains(PosixFilePermission.GROUP_WRITE)
                && !group.equals(found.owner().getName())) {
            throw writable("the group " + group, directory, "g-w");
        }
    }

    /** Replaces any file of that name with one that only this user can read. */
    public static Path createFile(Path file) throws IOException {
        Files.deleteIfExists(file);
        return Files.createFile(
                file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }

    private static ProblemException writable(String who, Path directory, String change) {
        return new ProblemException(
                "%s may write to %s, and so could have you run their code; use 'chmod %s' on it, or choose another --dir"
                        .formatted(who, directory, change));
    }

    private static Path program() throws IOException {
        try {
            return Path.of(PrivateFiles.class
                            .getProtectionDomain()
                            .getCodeSource()
                            .getLocation()
                            .toURI())
                    .toRealPath();
        } catch (URISyntaxException e) {
            throw new IOException("cannot tell where Tidewater is installed", e);
        }
    }

    private static int modeOf(Path file) throws IOException {
        return (Integer) Files.getAttribute(file, "unix:mode");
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
