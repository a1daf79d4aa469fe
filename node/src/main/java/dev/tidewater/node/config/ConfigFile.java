package dev.tidewater.node.config;

import dev.tidewater.node.problem.ProblemException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

/**
 * A YAML file whose keys are options' names, for every command or in a section named for one. Values are kept as they were
 * written, so that YAML's ideas about {@code no} or {@code 17:00} never come into it.
 */
final class ConfigFile {
    private final Path path;

    /** By command, and then by option. */
    private final Map<String, Map<String, Setting>> sections = new HashMap<>();

    private ConfigFile(Path path) {
        this.path = path;
    }

    /** Checks every key, whichever command it is for. */
    static ConfigFile read(Path path, CommandSpec root) {
        ConfigFile file = new ConfigFile(path);
        file.compose().ifPresent(node -> file.readSection(node, root, ""));
        return file;
    }

    /** {@code check} asks whether a controller would start, so what its own section lacks comes from that one. */
    Optional<Setting> find(CommandSpec section, String option) {
        Optional<Setting> own = find(section.qualifiedName(), option);
        return section.name().equals("check")
                ? own.or(() -> find(section.root().qualifiedName() + " controller", option))
                : own;
    }

    private Optional<Setting> find(String section, String option) {
        return Optional.ofNullable(sections.getOrDefault(section, Map.of()).get(option));
    }

    private Optional<Node> compose() {
        try {
            return new Compose(LoadSettings.builder().build()).composeString(Files.readString(path));
        } catch (NoSuchFileException e) {
            throw new ProblemException("there is no config file " + path, e);
        } catch (MarkedYamlEngineException e) {
            throw new ProblemException(place(e.getProblemMark()) + " is not YAML: " + e.getProblem(), e);
        } catch (IOException | YamlEngineException e) {
            throw new ProblemException("cannot read the config file " + path + ": " + e, e);
        }
    }

    private void readSection(Node node, CommandSpec command, String prefix) {
        if (!(node instanceof MappingNode mapping)) {
            throw new ProblemException(place(node.getStartMark()) + " should have lines such as 'job: metering'");
        }
        Map<String, Setting> settings = sections.computeIfAbsent(command.qualifiedName(), _ -> new HashMap<>());
        Set<String> seen = new HashSet<>();
        for (NodeTuple entry : mapping.getValue()) {
            String place = place(entry.getKeyNode().getStartMark());
            String key = scalar(entry.getKeyNode(), "a key at " + place);
            String origin = "'" + prefix + key + "' at " + place;
            CommandLine subcommand = command.subcommands().get(key);
            if (!seen.add(key)) {
                throw new ProblemException(origin + " is given twice");
            } else if (subcommand != null) {
                readSection(entry.getValueNode(), subcommand.getCommandSpec(), prefix + key + ".");
            } else if (takes(command, "--" + key)) {
                settings.put("--" + key, new Setting(values(entry.getValueNode(), origin), origin));
            } else {
                throw new ProblemException(origin + " is not an option of "
                        + (prefix.isEmpty() ? "any command" : "'" + command.qualifiedName() + "'"));
            }
        }
    }

    private static boolean takes(CommandSpec command, String option) {
        return (command.optionsMap().containsKey(option) && !Layers.ONLY_FLAGS.contains(option))
                || command.subcommands().values().stream().anyMatch(line -> takes(line.getCommandSpec(), option));
    }

    private static List<String> values(Node node, String origin) {
        return switch (node) {
            case SequenceNode list ->
                list.getValue().stream().map(item -> scalar(item, origin)).toList();
            case MappingNode pairs ->
                pairs.getValue().stream()
                        .map(pair -> scalar(pair.getKeyNode(), origin) + "=" + scalar(pair.getValueNode(), origin))
                        .toList();
            default -> List.of(scalar(node, origin));
        };
    }

    private static String scalar(Node node, String origin) {
        if (node instanceof ScalarNode scalar
                && !(scalar.isPlain() && scalar.getValue().isEmpty())) {
            return scalar.getValue();
        }
        throw new ProblemException(origin + " needs a value, a list of values, or NAME: VALUE pairs");
    }

    private String place(Optional<Mark> mark) {
        return path + mark.map(it -> ":" + (it.getLine() + 1)).orElse("");
    }
}
