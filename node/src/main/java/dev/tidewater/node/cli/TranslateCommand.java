package dev.tidewater.node.cli;

import dev.tidewater.adapters.kafka.KafkaSetupException;
import dev.tidewater.adapters.kafka.MirrorTranslator;
import dev.tidewater.adapters.kafka.NativeCompression;
import dev.tidewater.engine.storage.savepoint.SavedPositions;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.node.host.Services;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.security.KafkaAccess;
import dev.tidewater.node.setup.Endpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "translate",
        sortOptions = false,
        description = {
            "Prints where a savepoint's offsets lie in a mirror of its inputs. Both Kafkas must be up.",
            "A job can then start on the mirror with --from-savepoint and --start offsets:FILE."
        })
final class TranslateCommand implements Runnable {
    @Parameters(paramLabel = "ID")
    private String id;

    @Option(
            names = "--store",
            required = true,
            paramLabel = "LOCATION",
            description = "The store that has the savepoint.")
    private String store;

    @Option(
            names = "--bootstrap",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The Kafka that the job has read.")
    private List<Endpoint> bootstrap;

    @Option(names = "--kafka-config", paramLabel = "FILE", description = SecurityOptions.KAFKA_CONFIG)
    private Optional<Path> kafkaConfig = Optional.empty();

    @Option(
            names = "--mirror",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The Kafka that has the mirror.")
    private List<Endpoint> mirror;

    @Option(names = "--mirror-config", paramLabel = "FILE", description = "As --kafka-config, for the mirror.")
    private Optional<Path> mirrorConfig = Optional.empty();

    @Option(
            names = "--prefix",
            paramLabel = "TEXT",
            description = "Comes before each topic's name in the mirror, such as 'east.'. Default: none.")
    private String prefix = "";

    @Override
    public void run() {
        NativeCompression.load(Optional.empty());
        // This comes first, since it also keeps the log of Kafka's clients out of what is printed.
        Savepoint savepoint = readSavepoint();
        Table table = new Table(1, "TOPIC", "PARTITION", "SAVED-OFFSET", "OFFSET");
        try (MirrorTranslator translator = new MirrorTranslator(
                new KafkaAccess(bootstrap, kafkaConfig).clientConfig(),
                new KafkaAccess(mirror, mirrorConfig).clientConfig())) {
            for (Savepoint.Input input : savepoint.inputs()) {
                if (!input.isInternal() && input.topicId().isPresent()) {
                    translator.requireOriginal(input.topic(), input.topicId().get());
                }
            }
            for (Place place : placesIn(savepoint)) {
                String copy = prefix + place.topic();
                table.add(
                        copy,
                        place.partition(),
                        place.offset(),
                        translator.translate(place.topic(), copy, place.partition(), place.offset()));
            }
        } catch (IOException | KafkaSetupException e) {
            throw new ProblemException(String.valueOf(e.getMessage()), e);
        }
        // Nothing is printed unless all is, so no file is left that looks whole.
        System.out.print(table);
    }

    private Savepoint readSavepoint() {
        try {
            return Services.savepointsIn(store).manifest(JobOptions.savepointId(id));
        } catch (IOException e) {
            throw new ProblemException(String.valueOf(e.getMessage()), e);
        }
    }

    private record Place(String topic, int partition, long offset) {}

    /** Two stages may read one topic. */
    private static Set<Place> placesIn(Savepoint savepoint) {
        Set<Place> places = new LinkedHashSet<>();
        for (int stage = 0; stage < savepoint.inputs().size(); stage++) {
            Savepoint.Input input = savepoint.inputs().get(stage);
            if (!input.growths().isEmpty()) {
                throw new ProblemException(
                        "the job had followed topic " + input.topic()
                                + " to more partitions, and such offsets cannot be taken to a mirror. Move its keys to those partitions first, as docs/changing-inputs.md says");
            }
            SavedPositions saved = new SavedPositions(savepoint, stage);
            for (int partition = 0; !input.isInternal() && partition < input.partitions(); partition++) {
                for (long offset : saved.offsetsIn(partition)) {
                    places.add(new Place(input.topic(), partition, offset));
                }
            }
        }
        return places;
    }
}
