package dev.tidewater.node;

import static java.util.stream.Collectors.toMap;

import dev.tidewater.node.security.DevelopmentSecrets;
import dev.tidewater.node.security.Secrets;
import io.kubernetes.client.openapi.models.V1Container;
import io.kubernetes.client.openapi.models.V1EnvVar;
import io.kubernetes.client.openapi.models.V1KeyToPath;
import io.kubernetes.client.openapi.models.V1PodSpec;
import io.kubernetes.client.openapi.models.V1SecretProjection;
import io.kubernetes.client.openapi.models.V1Volume;
import io.kubernetes.client.openapi.models.V1VolumeMount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Runs a pod's container as a local process, with the arguments, variables and files that its spec gives it. Each pod has a
 * loopback address and a directory of its own, and its paths are rewritten to be inside that.
 */
final class Kubelet implements AutoCloseable {
    /** The test machine may have two cores and little memory. */
    private static final String SMALL_JVM = " -Xmx256m -XX:TieredStopAtLevel=1";

    private static final String ZONE_FIELD = "metadata.labels['topology.kubernetes.io/zone']";

    record Pod(String name, String address, Run run) {}

    private final Path root;
    private final Map<String, Map<String, String>> sources = new HashMap<>();
    private final List<Pod> pods = new ArrayList<>();

    Kubelet(Path root) throws IOException {
        this.root = Files.createDirectories(root);
        Files.writeString(root.resolve("hosts"), "127.0.0.1 localhost\n");
    }

    static String address(int number) {
        return "127.0.7." + number;
    }

    /** Creates or replaces a Secret or a ConfigMap, for pods that start later. */
    void put(String name, Map<String, String> entries) {
        sources.put(name, entries);
    }

    /** Creates the secrets that deploy/README.md asks for. */
    void putSecrets(Secrets secrets) throws IOException {
        put("metering-tls", files(secrets, Secrets.AUTHORITIES, Secrets.CHAIN, Secrets.KEY));
        put("metering-tokens", files(secrets, Secrets.READ_TOKENS, Secrets.OPERATE_TOKENS));
        String authority = files(secrets, Secrets.AUTHORITIES).get(Secrets.AUTHORITIES);
        put("metering-kafka", Map.of("client.properties", GuardedKafka.clientSettings(), "ca.crt", authority));
        put("metering-store", Map.of("AWS_ACCESS_KEY_ID", S3Server.KEY_ID, "AWS_SECRET_ACCESS_KEY", S3Server.SECRET));
    }

    /** With a certificate for the address of each pod. */
    static Secrets newSecrets(Path directory) {
        List<String> pods = IntStream.range(1, 9).mapToObj(Kubelet::address).toList();
        return DevelopmentSecrets.write(
                directory, "metering", pods, Instant.now().plus(Duration.ofDays(30)));
    }

    static Map<String, String> files(Secrets from, String... names) throws IOException {
        Map<String, String> files = new HashMap<>();
        for (String name : names) {
            files.put(name, Files.readString(from.directory().resolve(name)));
        }
        return files;
    }

    List<Pod> pods() {
        return pods;
    }

    /** On a node that has no zone. */
    Pod start(String name, V1PodSpec spec) throws IOException {
        return start(name, spec, "");
    }

    Pod start(String name, V1PodSpec spec, String zone) throws IOException {
        String address = address(pods.size() + 1);
        Files.writeString(root.resolve("hosts"), address + " " + name + "\n", StandardOpenOption.APPEND);
        V1Container container = spec.getContainers().getFirst();
        Map<String, String> rewrites = new LinkedHashMap<>();
        for (V1VolumeMount mount : container.getVolumeMounts()) {
            rewrites.put(
                    mount.getMountPath(),
                    root.resolve(name).resolve(mount.getName()).toString());
        }
        // The test's own paths are under /tmp, so that one is moved by a property instead.
        String temporary = rewrites.remove("/tmp");
        rewrites.put("0.0.0.0", address);
        for (V1Volume volume : spec.getVolumes()) {
            Path directory = Files.createDirectories(root.resolve(name).resolve(volume.getName()));
            for (Map.Entry<String, String> file : filesOf(volume).entrySet()) {
                Files.writeString(directory.resolve(file.getKey()), rewritten(file.getValue(), rewrites));
            }
        }

        Map<String, String> environment = new HashMap<>();
        container
                .getEnvFrom()
                .forEach(from ->
                        environment.putAll(sources.get(from.getSecretRef().getName())));
        Map<String, String> fields =
                Map.of("metadata.name", name, "status.podIP", address, "spec.nodeName", "node", ZONE_FIELD, zone);
        for (V1EnvVar variable : container.getEnv()) {
            environment.put(
                    variable.getName(),
                    variable.getValue() != null
                            ? variable.getValue()
                            : fields.get(variable.getValueFrom().getFieldRef().getFieldPath()));
            rewrites.put("$(" + variable.getName() + ")", environment.get(variable.getName()));
        }
        String jvm = SMALL_JVM + " -Djava.io.tmpdir=" + temporary + " -Djdk.net.hosts.file=" + root.resolve("hosts");
        environment.replaceAll((variable, value) -> variable.endsWith("_OPTS") ? value + jvm : value);
        environment.put("TIDEWATER_WARM_UP", "0");
        environment.put("TIDEWATER_LOG", "debug");

        Object[] arguments = container.getArgs().stream()
                .map(each -> rewritten(each, rewrites))
                .toArray();
        pods.add(new Pod(name, address, new Run(environment, Run.HOME.resolve("tidewater"), arguments)));
        return pods.getLast();
    }

    @Override
    public void close() {
        pods.forEach(pod -> pod.run().close());
    }

    private Map<String, String> filesOf(V1Volume volume) {
        Map<String, String> files = new HashMap<>();
        if (volume.getConfigMap() != null) {
            files.putAll(sources.get(volume.getConfigMap().getName()));
        } else if (volume.getSecret() != null) {
            files.putAll(sources.get(volume.getSecret().getSecretName()));
        } else if (volume.getProjected() != null) {
            volume.getProjected().getSources().forEach(part -> files.putAll(filesOf(part.getSecret())));
        }
        return files;
    }

    private Map<String, String> filesOf(V1SecretProjection secret) {
        Map<String, String> all = sources.get(secret.getName());
        return secret.getItems().isEmpty()
                ? all
                : secret.getItems().stream().collect(toMap(V1KeyToPath::getPath, item -> all.get(item.getKey())));
    }

    private static String rewritten(String text, Map<String, String> rewrites) {
        for (Map.Entry<String, String> rewrite : rewrites.entrySet()) {
            text = text.replace(rewrite.getKey(), rewrite.getValue());
        }
        return text;
    }
}
