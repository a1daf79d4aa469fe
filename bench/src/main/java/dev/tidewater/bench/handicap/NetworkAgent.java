package dev.tidewater.bench.handicap;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import org.jspecify.annotations.Nullable;

/**
 * Runs in a worker's JVM, and puts a {@link SlowNetwork} between the engine and its network. It does that in the constructor
 * of {@code Ports}, through which the engine gets all that is outside it.
 */
public final class NetworkAgent implements ClassFileTransformer {
    private static final String PORTS = "dev/tidewater/engine/port/Ports";
    private static final ClassDesc NETWORK = ClassDesc.of("dev.tidewater.engine.port.Network");

    private static volatile NetworkHandicap handicap = NetworkHandicap.NONE;

    private NetworkAgent() {}

    public static void premain(String argument, Instrumentation instrumentation) {
        handicap = NetworkHandicap.parse(argument);
        Wire.prepare();
        instrumentation.addTransformer(new NetworkAgent());
    }

    /** Called by the rewritten constructors. */
    public static Object slow(Object network, Class<?> port) {
        return SlowNetwork.around(network, port, handicap);
    }

    @Override
    public byte @Nullable [] transform(
            ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] bytes) {
        if (!PORTS.equals(name)) {
            return null;
        }
        ClassFile files = ClassFile.of();
        return files.transformClass(files.parse(bytes), (type, member) -> {
            if (member instanceof MethodModel method && networkParameter(method) >= 0) {
                type.transformMethod(method, (builder, part) -> {
                    if (part instanceof CodeModel body) {
                        builder.withCode(code -> body.forEach(wrapParameter(code, networkParameter(method))));
                    } else {
                        builder.with(part);
                    }
                });
            } else {
                type.with(member);
            }
        });
    }

    private static int networkParameter(MethodModel method) {
        return method.methodTypeSymbol().parameterList().indexOf(NETWORK);
    }

    private static CodeBuilder wrapParameter(CodeBuilder code, int parameter) {
        int slot = code.parameterSlot(parameter);
        return code.aload(slot)
                .ldc(NETWORK)
                .invokestatic(
                        ClassDesc.of(NetworkAgent.class.getName()),
                        "slow",
                        MethodTypeDesc.of(ConstantDescs.CD_Object, ConstantDescs.CD_Object, ConstantDescs.CD_Class))
                .checkcast(NETWORK)
                .astore(slot);
    }
}
