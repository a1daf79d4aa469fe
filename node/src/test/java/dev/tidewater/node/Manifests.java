package dev.tidewater.node;

import com.google.gson.Gson;
import io.kubernetes.client.openapi.models.V1ConfigMap;
import io.kubernetes.client.openapi.models.V1Deployment;
import io.kubernetes.client.openapi.models.V1NetworkPolicy;
import io.kubernetes.client.openapi.models.V1PodDisruptionBudget;
import io.kubernetes.client.openapi.models.V1PodTemplateSpec;
import io.kubernetes.client.openapi.models.V1Role;
import io.kubernetes.client.openapi.models.V1RoleBinding;
import io.kubernetes.client.openapi.models.V1Service;
import io.kubernetes.client.openapi.models.V1ServiceAccount;
import io.kubernetes.client.openapi.models.V1StatefulSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;

/** deploy/kubernetes or a rendered chart, read into the classes that Kubernetes generates from its API. They refuse an unknown or missing field. */
record Manifests(List<Object> objects) {
    static final Path DEPLOY = Path.of(System.getProperty("tidewater.home", ".."), "deploy");
    static final Path DIRECTORY = DEPLOY.resolve("kubernetes");

    static Manifests read() throws IOException {
        List<Object> objects = new ArrayList<>();
        for (Object file : (List<?>) yaml("kustomization.yaml").get("resources")) {
            objects.addAll(parse(Files.readString(DIRECTORY.resolve((String) file))));
        }
        return new Manifests(objects);
    }

    static Map<?, ?> yaml(String file) throws IOException {
        return (Map<?, ?>) loader().loadFromString(Files.readString(DIRECTORY.resolve(file)));
    }

    static List<Object> parse(String text) throws IOException {
        List<Object> objects = new ArrayList<>();
        for (Object document : loader().loadAllFromString(text)) {
            String json = new Gson().toJson(document);
            Map<?, ?> fields = (Map<?, ?>) document;
            objects.add(
                    switch (fields.get("apiVersion") + " " + fields.get("kind")) {
                        case "v1 ConfigMap" -> V1ConfigMap.fromJson(json);
                        case "rbac.authorization.k8s.io/v1 Role" -> V1Role.fromJson(json);
                        case "rbac.authorization.k8s.io/v1 RoleBinding" -> V1RoleBinding.fromJson(json);
                        case "v1 Service" -> V1Service.fromJson(json);
                        case "v1 ServiceAccount" -> V1ServiceAccount.fromJson(json);
                        case "apps/v1 Deployment" -> V1Deployment.fromJson(json);
                        case "apps/v1 StatefulSet" -> V1StatefulSet.fromJson(json);
                        case "policy/v1 PodDisruptionBudget" -> V1PodDisruptionBudget.fromJson(json);
                        case "networking.k8s.io/v1 NetworkPolicy" -> V1NetworkPolicy.fromJson(json);
                        default -> throw new AssertionError("no model for " + json);
                    });
        }
        return objects;
    }

    <T> List<T> all(Class<T> kind) {
        return objects.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    V1PodTemplateSpec worker() {
        return deployed("metering-worker");
    }

    V1PodTemplateSpec deployed(String name) {
        return all(V1Deployment.class).stream()
                .filter(deployment -> deployment.getMetadata().getName().equals(name))
                .findAny()
                .orElseThrow()
                .getSpec()
                .getTemplate();
    }

    V1PodTemplateSpec controller() {
        return all(V1StatefulSet.class).getFirst().getSpec().getTemplate();
    }

    List<String> controllerNames() {
        V1StatefulSet set = all(V1StatefulSet.class).getFirst();
        List<String> names = new ArrayList<>();
        while (names.size() < set.getSpec().getReplicas()) {
            names.add(set.getMetadata().getName() + "-" + names.size());
        }
        return names;
    }

    private static Load loader() {
        return new Load(LoadSettings.builder().build());
    }
}
