package dev.tidewater.node.config;

import dev.tidewater.node.problem.ProblemException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgGroupSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/**
 * A command line with what its other sources add. A flag beats the environment, which beats the command's section of the file,
 * which beats the file's top level. Options that take {@code NAME=VALUE} are merged by name instead.
 */
public final class Layers {
    static final String CONFIG = "--config";

    /** A confirmation that came from a file or the environment would confirm what nobody has read. */
    static final Set<String> ONLY_FLAGS = Set.of(CONFIG, "--help", "--yes");

    private final List<String> commandWords;
    private final List<String> rest;
    private final CommandSpec command;
    private final List<String> added = new ArrayList<>();
    private final Set<OptionSpec> chosen = new HashSet<>();
    private final Map<String, List<String>> origins = new LinkedHashMap<>();

    private Layers(CommandSpec root, List<String> arguments) {
        CommandSpec found = root;
        int depth = 0;
        for (; depth < arguments.size(); depth++) {
            CommandLine next = found.subcommands().get(arguments.get(depth));
            if (next == null) {
                break;
            }
            found = next.getCommandSpec();
        }
        this.command = found;
        this.commandWords = arguments.subList(0, depth);
        this.rest = arguments.subList(depth, arguments.size());
    }

    /**
     * @param root has the command that is being run, at least
     * @param everyCommand is only needed to check a file
     */
    public static Layers of(
            List<String> arguments,
            Map<String, String> environment,
            CommandSpec root,
            Supplier<CommandSpec> everyCommand) {
        Layers layers = new Layers(root, arguments);
        if (layers.flag("--help").isEmpty() && layers.flag("-h").isEmpty()) {
            layers.fill(environment, everyCommand);
        }
        return layers;
    }

    private static String variableOf(String option) {
        return "TIDEWATER_" + option.substring(2).replace('-', '_').toUpperCase(Locale.ROOT);
    }

    public String[] arguments() {
        List<String> all = new ArrayList<>(commandWords);
        all.addAll(added);
        all.addAll(rest);
        return all.toArray(String[]::new);
    }

    /** Adds to a complaint where the options that it names were set, unless that was the command line. */
    public String withOrigins(String message) {
        String sources = origins.entrySet().stream()
                .filter(option -> Pattern.compile(option.getKey() + "(?![a-z-])")
                        .matcher(message)
                        .find())
                .map(option -> option.getKey() + " comes from " + String.join(" and ", option.getValue()))
                .collect(Collectors.joining(", "));
        return sources.isEmpty() ? message : message + " (" + sources + ")";
    }

    private void fill(Map<String, String> environment, Supplier<CommandSpec> everyCommand) {
        List<Function<OptionSpec, Optional<Setting>>> sources = new ArrayList<>();
        sources.add(option -> fromEnvironment(environment, option));
        flag(CONFIG)
                .or(() -> Optional.ofNullable(environment.get(variableOf(CONFIG))))
                .filter(name -> !name.isEmpty())
                .map(name -> ConfigFile.read(Path.of(name), everyCommand.get()))
                .ifPresent(file -> {
                    for (CommandSpec at = command; at != null; at = at.parent()) {
                        CommandSpec section = at;
                        sources.add(option -> file.find(section, option.longestName()));
                    }
                });
        // A job's file may well have a --dir or a --store for its nodes, beside the --url for its operators.
        List<OptionSpec> options = command.options().stream()
                .filter(option -> !ONLY_FLAGS.contains(option.longestName()))
                .sorted(Comparator.comparing(option -> !option.longestName().equals("--url")))
                .toList();
        options.stream()
                .filter(option -> flag(option.longestName()).isPresent())
                .forEach(chosen::add);
        List<OptionSpec> available = options.stream()
                .filter(option -> chosen.contains(option)
                        || sources.stream()
                                .anyMatch(source -> source.apply(option).isPresent()))
                .toList();
        for (Function<OptionSpec, Optional<Setting>> source : sources) {
            for (OptionSpec option : available) {
                boolean open = !chosen.contains(option) || takesPairs(option);
                if (open && !hasRival(option) && hasCompanions(option, available)) {
                    source.apply(option).ifPresent(setting -> add(option, setting));
                }
            }
        }
    }

    /** Sources are added from the strongest to the weakest. */
    private void add(OptionSpec option, Setting setting) {
        if (setting.values().size() != 1 && !option.isMultiValue()) {
            throw new ProblemException(setting.origin() + " takes one value");
        }
        String name = option.longestName();
        List<String> earlier = chosen.add(option) ? List.of() : List.of("the command line");
        origins.computeIfAbsent(name, _ -> new ArrayList<>(earlier)).add(setting.origin());
        added.addAll(
                0,
                setting.values().stream()
                        .filter(value -> !isOverridden(option, value))
                        .map(value -> name + "=" + value)
                        .toList());
    }

    /** Whether this is a pair whose name a stronger source has set. */
    private boolean isOverridden(OptionSpec option, String value) {
        String start = value.split("=", 2)[0] + "=";
        return takesPairs(option)
                && valuesIn(List.of(arguments()), option.longestName()).stream()
                        .anyMatch(given -> given.startsWith(start));
    }

    private static boolean takesPairs(OptionSpec option) {
        return option.paramLabel().equals("NAME=VALUE");
    }

    /** Whether an alternative to it has been chosen already. */
    private boolean hasRival(OptionSpec option) {
        List<OptionSpec> branch = List.of(option);
        for (ArgGroupSpec group = option.group(); group != null; group = group.parentGroup()) {
            List<OptionSpec> own = branch;
            if (group.exclusive()
                    && group.allOptionsNested().stream().anyMatch(it -> chosen.contains(it) && !own.contains(it))) {
                return true;
            }
            branch = group.allOptionsNested();
        }
        return false;
    }

    private static boolean hasCompanions(OptionSpec option, List<OptionSpec> available) {
        ArgGroupSpec group = option.group();
        return group == null
                || group.exclusive()
                || group.options().stream().filter(OptionSpec::required).allMatch(available::contains);
    }

    private static Optional<Setting> fromEnvironment(Map<String, String> environment, OptionSpec option) {
        String variable = variableOf(option.longestName());
        return Optional.ofNullable(environment.get(variable))
                .filter(text -> !text.isBlank())
                .map(text -> new Setting(
                        text.lines()
                                .map(String::strip)
                                .filter(line -> !line.isEmpty())
                                .toList(),
                        variable));
    }

    private Optional<String> flag(String name) {
        return valuesIn(rest, name).stream().findFirst();
    }

    /** The value that follows each use of a flag, which is the empty string if it ends the line. */
    private static List<String> valuesIn(List<String> words, String name) {
        List<String> values = new ArrayList<>();
        for (int i = 0; i < words.size() && !words.get(i).equals("--"); i++) {
            if (words.get(i).equals(name)) {
                values.add(i + 1 < words.size() ? words.get(i + 1) : "");
            } else if (words.get(i).startsWith(name + "=")) {
                values.add(words.get(i).substring(name.length() + 1));
            }
        }
        return values;
    }
}
