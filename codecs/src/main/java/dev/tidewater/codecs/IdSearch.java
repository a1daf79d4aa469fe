package dev.tidewater.codecs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds what an id means in one topic, where a registry may have that id in several contexts.
 *
 * <p>Asked for an id with a subject, Confluent's server answers from whichever context has that id under that subject. If none has, it
 * answers from the default context, or not at all. So an answer counts only if it is of the subject that was asked for. The last resort
 * is the id alone, which means the default context, or the one in the registry's URL. It is not taken if another context may be about to
 * get the id, as when schemas are linked with a delay.
 */
record IdSearch(RegistryRequests requests, int id) {
    static final int NO_SUCH_SCHEMA = 40403;
    private static final Set<Integer> NO_SUCH_SUBJECT_OR_VERSION = Set.of(40401, 40402);

    /** @param subject one that has the schema, as far as the registry tells */
    record Found(JsonNode answer, Subject subject) {}

    /** @param subjects under which the topic's senders may have registered it, the likeliest first */
    Optional<Found> under(List<String> subjects) throws IOException {
        Subject likeliest = Subject.of(subjects.isEmpty() ? "" : subjects.get(0));
        Optional<IOException> refusal = Optional.empty();
        for (String subject : subjects) {
            try {
                Optional<Found> found = under(Subject.of(subject).within(likeliest));
                if (found.isPresent() || Subject.of(subject).name().isEmpty()) {
                    return found;
                }
            } catch (RegistryRequests.RefusedException e) {
                refusal = refusal.or(() -> Optional.of(e));
            }
        }
        if (refusal.isPresent() && mayHaveSeveralContexts()) {
            throw new IOException(refusal.get().getMessage()
                    + ". The registry may have several contexts, so let the job read that subject, or name the senders' subject or"
                    + " context with withSubject(...)");
        }
        Optional<JsonNode> alone = requests.send(path(""), null, Set.of(NO_SUCH_SCHEMA));
        boolean isInDoubt = alone.isPresent() && !isJson(alone.get()) && mayBeOfAnotherContext(subjects);
        return alone.filter(any -> !isInDoubt).map(answer -> new Found(answer, Subject.of("")));
    }

    Optional<Found> under(Subject wanted) throws IOException {
        String query = "?subject=" + URLEncoder.encode(wanted.toString(), UTF_8);
        Optional<JsonNode> answer = requests.send(path(query), null, Set.of(NO_SUCH_SCHEMA));
        if (answer.isEmpty() || wanted.name().isEmpty()) {
            return answer.map(schema -> new Found(schema, wanted));
        }
        // Older servers do not say whose schema it is. One that cannot list an id's subjects has no contexts.
        JsonNode told = answer.get().path("subject");
        List<String> owners = told.isTextual()
                ? List.of(told.asText())
                : list(path("/subjects" + query + "&deleted=true")).orElse(List.of(wanted.toString()));
        Optional<Subject> owner =
                owners.stream().map(Subject::of).filter(wanted::covers).findFirst();
        if (owner.isEmpty()) {
            owner = realNameOf(wanted.toString()).filter(real -> owners.contains(real.toString()));
        }
        return owner.map(subject -> new Found(answer.get(), subject));
    }

    /** JSON names its own fields, so it is read alike under any schema. */
    private static boolean isJson(JsonNode answer) {
        return answer.path("schemaType").asText().equals(SchemaRegistry.Type.JSON.name());
    }

    private boolean mayBeOfAnotherContext(List<String> subjects) throws IOException {
        if (subjects.isEmpty() || requests.namesContext()) {
            return false;
        }
        for (String subject : subjects) {
            if (!realNameOf(subject).orElse(Subject.of(subject)).context().isEmpty()) {
                return true;
            }
        }
        return mayHaveSeveralContexts();
    }

    private boolean mayHaveSeveralContexts() throws IOException {
        try {
            JsonNode contexts = requests.send("/contexts", null);
            return contexts.isArray() && contexts.size() > 1;
        } catch (RegistryRequests.RefusedException e) {
            return e.isForbidden();
        } catch (RegistryRequests.HungUpException e) {
            return false;
        }
    }

    /** The registry follows a subject's alias, and looks for it in the default context first, and then in the others. */
    private Optional<Subject> realNameOf(String subject) throws IOException {
        try {
            return requests.send(
                            HttpSchemaRegistry.pathOf(subject) + "/versions/latest", null, NO_SUCH_SUBJECT_OR_VERSION)
                    .map(latest -> Subject.of(latest.path("subject").asText(subject)));
        } catch (RegistryRequests.RefusedException | RegistryRequests.HungUpException e) {
            return Optional.empty();
        }
    }

    /** Empty if the registry does not serve that. */
    private Optional<List<String>> list(String path) throws IOException {
        try {
            JsonNode answer = requests.send(path, null);
            List<String> names = new ArrayList<>();
            answer.forEach(name -> names.add(name.asText()));
            return answer.isArray() ? Optional.of(names) : Optional.empty();
        } catch (RegistryRequests.RefusedException | RegistryRequests.HungUpException e) {
            return Optional.empty();
        }
    }

    private String path(String rest) {
        return "/schemas/ids/" + id + rest;
    }
}
