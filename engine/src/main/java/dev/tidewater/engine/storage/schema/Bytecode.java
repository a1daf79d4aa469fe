package dev.tidewater.engine.storage.schema;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tidewater.api.Codec;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.SignatureAttribute;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A hash of all the code in a job's jars that some methods can reach. It leaves out what moves when other code is edited: line
 * numbers, the names of classes, lambdas and local variables, and places in the constant pool. Hashes are stored, so any change
 * to what goes into them would have operators vouch for every codec again.
 */
final class Bytecode {
    private static final ClassFile PARSER =
            ClassFile.of(ClassFile.DebugElementsOption.DROP_DEBUG, ClassFile.LineNumbersOption.DROP_LINE_NUMBERS);
    private static final Pattern CLASS_NAME = Pattern.compile("L([^;<]+)[;<]");
    private static final String OUR_CODECS = "dev.tidewater.codecs.";

    /** @param methods by name and descriptor */
    private record Parsed(Map<String, MethodModel> methods, List<String> fields, Set<String> statics) {}

    private record Method(Class<?> owner, String signature) {}

    private final ClassLoader loader;
    private final HashStream64 hash = Hashing.xxh3_64().hashStream();
    private final Map<String, Optional<Class<?>>> classes = new HashMap<>();
    private final Map<Class<?>, Parsed> parsed = new HashMap<>();
    private final Map<Object, Integer> numbers = new HashMap<>();
    private final Set<Method> reached = new HashSet<>();
    private final Deque<Method> unread = new ArrayDeque<>();
    private final Set<Class<?>> reflected = new HashSet<>();

    /** Any of these methods may be called on any of these classes. */
    private final Set<String> virtualCalls = new LinkedHashSet<>();

    private final Set<Class<?>> instantiated = new LinkedHashSet<>();

    Bytecode(ClassLoader loader) {
        this.loader = loader;
    }

    /** The examples and the operators come with the node, and are held to their layouts by its own tests. */
    static boolean isOfAJob(Class<?> type) {
        ClassLoader loader = type.getClassLoader();
        return loader != null
                && !loader.equals(ClassLoader.getPlatformClassLoader())
                && !loader.equals(Codec.class.getClassLoader())
                && !type.getName().startsWith(OUR_CODECS);
    }

    String finish() {
        while (!unread.isEmpty()) {
            Method method = unread.removeFirst();
            add("method", numberOf(method.owner()), nameOf(method.signature()));
            Optional.ofNullable(parse(method.owner()).methods().get(method.signature()))
                    .flatMap(MethodModel::code)
                    .ifPresent(this::read);
        }
        return Long.toHexString(hash.getAsLong());
    }

    void add(Object... words) {
        for (Object word : words) {
            hash.putString(word.toString());
        }
    }

    void addInstanceOf(Class<?> type) {
        if (isOfAJob(type) && instantiated.add(type)) {
            add("instance", numberOf(type));
            virtualCalls.forEach(signature -> reach(type, signature));
        }
    }

    void addVirtualCall(String signature) {
        if (virtualCalls.add(signature)) {
            instantiated.forEach(type -> reach(type, signature));
        }
    }

    /** Nothing says which body a lambda has, so this adds all of its interface in the class that made it. */
    void addLambda(Class<?> lambda) {
        List<String> kinds = Arrays.stream(lambda.getInterfaces())
                .map(Class::descriptorString)
                .toList();
        find(lambda.getName().split("\\$\\$Lambda", -1)[0]).stream()
                .flatMap(host -> parse(host).methods().values().stream())
                .flatMap(method -> method.code().stream())
                .flatMap(CodeModel::elementStream)
                .filter(element -> element instanceof InvokeDynamicInstruction call
                        && kinds.contains(call.typeSymbol().returnType().descriptorString()))
                .forEach(element -> read(element, new HashMap<>()));
    }

    /** Code that is given a class may write its fields by reflection. */
    void addFieldsOf(Class<?> type) {
        if (!isOfAJob(type) || !reflected.add(type)) {
            return;
        }
        Optional.ofNullable(type.getSuperclass()).ifPresent(this::addFieldsOf);
        for (String field : parse(type).fields()) {
            add(withoutClassNames(field));
            addFieldsOfAllIn(field);
        }
    }

    private void addFieldsOfAllIn(String descriptors) {
        CLASS_NAME
                .matcher(descriptors.substring(descriptors.indexOf(' ') + 1))
                .results()
                .forEach(name -> find(name.group(1)).ifPresent(this::addFieldsOf));
    }

    private void read(CodeModel code) {
        Map<Label, Integer> labels = new HashMap<>();
        code.forEach(element -> read(element, labels));
    }

    private void read(CodeElement element, Map<Label, Integer> labels) {
        switch (element) {
            case ConstantInstruction constant -> addConstant(constant.constantValue());
            case LoadInstruction load -> add("load", load.slot());
            case StoreInstruction store -> add("store", store.slot());
            case IncrementInstruction step -> add("increment", step.slot(), step.constant());
            case LabelTarget target -> add("label", numberOf(target.label(), labels));
            case BranchInstruction branch -> add(branch.opcode().bytecode(), numberOf(branch.target(), labels));
            case TableSwitchInstruction table -> addSwitch(table.cases(), table.defaultTarget(), labels);
            case LookupSwitchInstruction lookup -> addSwitch(lookup.cases(), lookup.defaultTarget(), labels);
            case ExceptionCatch handler ->
                add(
                        handler.catchType().map(type -> nameOf(type.asSymbol())).orElse("finally"),
                        numberOf(handler.tryStart(), labels),
                        numberOf(handler.tryEnd(), labels),
                        numberOf(handler.handler(), labels));
            case TypeCheckInstruction check ->
                add(check.opcode().bytecode(), nameOf(check.type().asSymbol()));
            case NewObjectInstruction creation ->
                addCreation(creation.className().asSymbol());
            case FieldInstruction field -> {
                add(field.opcode().bytecode());
                addField(
                        field.owner().asSymbol(),
                        field.name().stringValue(),
                        field.type().stringValue());
            }
            case InvokeInstruction call ->
                addCall(
                        call.owner().asSymbol(),
                        call.name().stringValue() + call.type().stringValue());
            case InvokeDynamicInstruction call -> {
                add(call.name().stringValue(), withoutClassNames(call.type().stringValue()));
                call.bootstrapArgs().forEach(this::addConstant);
            }
            case Instruction other -> add(other.opcode().bytecode());
            default -> {}
        }
    }

    private void addSwitch(List<SwitchCase> cases, Label otherwise, Map<Label, Integer> labels) {
        add("switch", numberOf(otherwise, labels));
        cases.forEach(each -> add(each.caseValue(), numberOf(each.target(), labels)));
    }

    private void addConstant(ConstantDesc constant) {
        switch (constant) {
            case ClassDesc type -> {
                add(nameOf(type));
                addFieldsOfAllIn(type.descriptorString());
            }
            case MethodTypeDesc type -> add(withoutClassNames(type.descriptorString()));
            case DirectMethodHandleDesc handle
            when !handle.lookupDescriptor().startsWith("(") ->
                addField(handle.owner(), handle.methodName(), handle.lookupDescriptor());
            case DirectMethodHandleDesc handle -> {
                if (handle.kind() == DirectMethodHandleDesc.Kind.CONSTRUCTOR) {
                    addCreation(handle.owner());
                }
                addCall(handle.owner(), handle.methodName() + handle.lookupDescriptor());
            }
            default -> add(constant);
        }
    }

    private void addCreation(ClassDesc type) {
        add("new", nameOf(type));
        find(type).ifPresent(this::addInstanceOf);
    }

    /** A static field holds whatever its class's initializer made. */
    private void addField(ClassDesc owner, String name, String descriptor) {
        add(nameOf(owner), name, withoutClassNames(descriptor));
        find(owner).stream()
                .flatMap(Bytecode::withAncestors)
                .filter(type -> parse(type).statics().contains(name))
                .forEach(type -> reach(type, "<clinit>()V"));
    }

    private void addCall(ClassDesc owner, String signature) {
        add("call", nameOf(owner), nameOf(signature));
        find(owner).ifPresent(type -> reach(type, signature));
        if (!signature.startsWith("<") && !signature.startsWith("lambda$")) {
            addVirtualCall(signature);
        }
    }

    private void reach(Class<?> type, String signature) {
        withAncestors(type)
                .filter(owner -> parse(owner).methods().containsKey(signature))
                .findFirst()
                .map(owner -> new Method(owner, signature))
                .filter(reached::add)
                .ifPresent(unread::add);
    }

    private static Stream<Class<?>> withAncestors(Class<?> type) {
        if (!isOfAJob(type)) {
            return Stream.empty();
        }
        Stream<Class<?>> parents =
                Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()));
        return Stream.concat(Stream.of(type), parents.flatMap(Bytecode::withAncestors));
    }

    private String nameOf(String signature) {
        return signature.startsWith("lambda$") ? "lambda " + numberOf(signature) : withoutClassNames(signature);
    }

    private String nameOf(ClassDesc type) {
        return withoutClassNames(type.descriptorString());
    }

    private String withoutClassNames(String descriptors) {
        int start = Math.max(descriptors.indexOf('('), descriptors.indexOf(' ')) + 1;
        return descriptors.substring(0, start)
                + CLASS_NAME
                        .matcher(descriptors.substring(start))
                        .replaceAll(name -> find(name.group(1))
                                .map(type -> "#" + numberOf(type))
                                .orElse("$0"));
    }

    private int numberOf(Object thing) {
        return numberOf(thing, numbers);
    }

    private static <T> int numberOf(T thing, Map<T, Integer> known) {
        return known.computeIfAbsent(thing, _ -> known.size());
    }

    private Optional<Class<?>> find(ClassDesc type) {
        String descriptor = type.descriptorString();
        return type.isClassOrInterface() ? find(descriptor.substring(1, descriptor.length() - 1)) : Optional.empty();
    }

    /** Empty for a class that is not the job's, or that a library can do without. */
    private Optional<Class<?>> find(String name) {
        return classes.computeIfAbsent(name, _ -> {
            try {
                return Optional.<Class<?>>of(Class.forName(name.replace('/', '.'), false, loader))
                        .filter(Bytecode::isOfAJob);
            } catch (ClassNotFoundException | LinkageError _) {
                return Optional.empty();
            }
        });
    }

    /** A class that was generated at run time has no file, and only its generator is seen. */
    private Parsed parse(Class<?> type) {
        return parsed.computeIfAbsent(type, _ -> {
            try (InputStream file =
                    type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
                return file == null
                        ? new Parsed(Map.of(), List.of(), Set.of())
                        : parse(PARSER.parse(file.readAllBytes()));
            } catch (IOException e) {
                throw new UncheckedIOException("cannot read the class " + type.getName(), e);
            }
        });
    }

    private static Parsed parse(ClassModel model) {
        Map<String, MethodModel> methods = new LinkedHashMap<>();
        model.methods()
                .forEach(method -> methods.put(
                        method.methodName().stringValue() + method.methodType().stringValue(), method));
        List<String> fields = new ArrayList<>();
        Set<String> statics = new HashSet<>();
        for (FieldModel field : model.fields()) {
            String name = field.fieldName().stringValue();
            if (field.flags().has(AccessFlag.STATIC)) {
                statics.add(name);
            }
            if (!field.flags().has(AccessFlag.STATIC) || field.flags().has(AccessFlag.ENUM)) {
                fields.add(name + " "
                        + field.findAttribute(Attributes.signature())
                                .map(SignatureAttribute::signature)
                                .orElse(field.fieldType())
                                .stringValue());
            }
        }
        return new Parsed(methods, fields, statics);
    }
}
