package dev.tidewater.engine.wire;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Takes records of one type apart and puts them together, through a small class that is generated for that type. Reflection would make
 * a class for every component, each of which the JVM must warm up on its own. See journal/decisions/generated-wire-access.md.
 */
final class RecordAccess {
    private static final ClassDesc VALUES = CD_Object.arrayType();
    private static final MethodTypeDesc APPLY = MethodTypeDesc.of(CD_Object, CD_Object);

    private final Function<Object, Object> takeApart;
    private final Function<Object, Object> putTogether;

    /** @param components those that the record has a constructor for, in its order */
    RecordAccess(Class<?> type, RecordComponent[] components) {
        this.takeApart = define(type, "Reader", code -> writeReader(code, describe(type), components));
        this.putTogether = define(type, "Maker", code -> writeMaker(code, describe(type), components));
    }

    Object[] valuesOf(Object record) {
        return (Object[]) takeApart.apply(record);
    }

    /** @throws MalformedException if the record's constructor refuses them */
    Object make(Object[] values) {
        try {
            return putTogether.apply(values);
        } catch (RuntimeException e) {
            throw new MalformedException("a record refuses its components: " + e);
        }
    }

    /** As {@code return new Object[] {record.first(), record.second()}}. */
    private static void writeReader(CodeBuilder code, ClassDesc record, RecordComponent[] components) {
        code.aload(1).checkcast(record).astore(1);
        code.loadConstant(components.length).anewarray(CD_Object);
        for (int i = 0; i < components.length; i++) {
            Class<?> type = components[i].getType();
            code.dup().loadConstant(i).aload(1);
            code.invokevirtual(record, components[i].getName(), MethodTypeDesc.of(describe(type)));
            if (type.isPrimitive()) {
                code.invokestatic(boxOf(type), "valueOf", MethodTypeDesc.of(boxOf(type), describe(type)));
            }
            code.aastore();
        }
        code.areturn();
    }

    /** As {@code return new Record((First) values[0], (Second) values[1])}. */
    private static void writeMaker(CodeBuilder code, ClassDesc record, RecordComponent[] components) {
        code.aload(1).checkcast(VALUES).astore(1);
        code.new_(record).dup();
        for (int i = 0; i < components.length; i++) {
            Class<?> type = components[i].getType();
            code.aload(1).loadConstant(i).aaload().checkcast(boxOf(type));
            if (type.isPrimitive()) {
                code.invokevirtual(boxOf(type), type.getName() + "Value", MethodTypeDesc.of(describe(type)));
            }
        }
        ClassDesc[] parameters =
                Stream.of(components).map(each -> describe(each.getType())).toArray(ClassDesc[]::new);
        code.invokespecial(record, INIT_NAME, MethodTypeDesc.of(CD_void, parameters));
        code.areturn();
    }

    /** The function joins the record's nest, so that the record may be private. */
    @SuppressWarnings("unchecked") // It implements the raw interface.
    private static Function<Object, Object> define(Class<?> type, String role, Consumer<CodeBuilder> body) {
        byte[] bytes = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS)
                .build(
                        ClassDesc.of(type.getName() + "$" + role),
                        function -> function.withInterfaceSymbols(describe(Function.class))
                                .withMethodBody(
                                        INIT_NAME,
                                        MTD_void,
                                        ClassFile.ACC_PUBLIC,
                                        code -> code.aload(0)
                                                .invokespecial(CD_Object, INIT_NAME, MTD_void)
                                                .return_())
                                .withMethodBody("apply", APPLY, ClassFile.ACC_PUBLIC, body));
        try {
            MethodHandles.Lookup defined = MethodHandles.privateLookupIn(type, MethodHandles.lookup())
                    .defineHiddenClass(bytes, true, MethodHandles.Lookup.ClassOption.NESTMATE);
            return (Function<Object, Object>)
                    defined.findConstructor(defined.lookupClass(), MethodType.methodType(void.class))
                            .invoke();
        } catch (Throwable e) {
            throw new IllegalStateException("cannot generate the access to " + type.getName(), e);
        }
    }

    /** A type that is not primitive is its own box. */
    private static ClassDesc boxOf(Class<?> type) {
        return describe(MethodType.methodType(type).wrap().returnType());
    }

    private static ClassDesc describe(Class<?> type) {
        return type.describeConstable().orElseThrow();
    }
}
