package dev.tidewater.adapters.runtime;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.reflect.AccessFlag;

/** Whether a class has {@code synchronized} anywhere in its code. One whose code cannot be read is taken to. */
final class LockingClasses extends ClassValue<Boolean> {
    @Override
    protected Boolean computeValue(Class<?> type) {
        try (InputStream file = type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
            return file == null
                    || ClassFile.of().parse(file.readAllBytes()).methods().stream()
                            .anyMatch(LockingClasses::locks);
        } catch (IOException | IllegalArgumentException unreadable) {
            return true;
        }
    }

    private static boolean locks(MethodModel method) {
        return method.flags().has(AccessFlag.SYNCHRONIZED)
                || method.code().stream()
                        .anyMatch(code -> code.elementStream().anyMatch(MonitorInstruction.class::isInstance));
    }
}
