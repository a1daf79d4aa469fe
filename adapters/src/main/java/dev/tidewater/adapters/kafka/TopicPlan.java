package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.TopicUse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.kafka.common.config.TopicConfig;

/**
 * The settings with which Kafka would create a topic. A hosted service or a company's policy may forbid a setting, or limit its
 * value. Its refusal is free text, so the only way to learn what it allows is to ask, with requests that create nothing.
 *
 * @param asked what to name when creating it
 * @param expected all the settings that it would have, as far as Kafka tells
 * @param objections why the job cannot have it; if there are any, it must not be created
 * @param notes what the job wanted and can do without
 */
record TopicPlan(Map<String, String> asked, Map<String, String> expected, List<String> objections, List<String> notes) {
    /** Kafka's answer to a request for a topic with certain settings. */
    sealed interface Answer {
        /** @param settings with the brokers' defaults, unless this client may not read them */
        record Allowed(Map<String, String> settings) implements Answer {}

        record Refused(String why) implements Answer {}
    }

    /** These only make the job cheaper to run. */
    private static final List<String> UNREMARKABLE = List.of(TopicConfig.SEGMENT_BYTES_CONFIG);

    /** @param first the answer for all that is wanted */
    static TopicPlan negotiate(
            String topic,
            TopicUse use,
            int replicas,
            Map<String, String> wanted,
            Answer first,
            Function<Map<String, String>, Answer> ask) {
        if (first instanceof Answer.Allowed(Map<String, String> settings)) {
            return new TopicPlan(wanted, merged(wanted, settings), List.of(), List.of());
        }
        Map<String, String> asked = new TreeMap<>();
        Answer bare = ask.apply(asked);
        Optional<Map<String, String>> allowed = settingsIn(bare);
        // A policy may also demand a setting. Those that were tried before it was named are then tried again.
        for (int passes = allowed.isPresent() ? 1 : 2; passes > 0; passes--) {
            for (Map.Entry<String, String> each : new TreeMap<>(wanted).entrySet()) {
                if (!asked.containsKey(each.getKey())) {
                    Optional<Map<String, String>> before = allowed;
                    allowed = add(each.getKey(), each.getValue(), asked, ask).or(() -> before);
                }
            }
        }
        if (allowed.isEmpty() && bare instanceof Answer.Refused(String why)) {
            return refused("Kafka does not let the job create topic " + topic + ": " + why
                    + (use == TopicUse.EXTERNAL ? "" : ". If its name is the cause, give another --topic-prefix"));
        }
        return judge(topic, use, replicas, wanted, asked, merged(asked, allowed.orElseThrow()));
    }

    static TopicPlan refused(String objection) {
        return new TopicPlan(Map.of(), Map.of(), List.of(objection), List.of());
    }

    /** Adds the best value that Kafka allows, if there is one, and returns the settings that the topic would then have. */
    private static Optional<Map<String, String>> add(
            String name, String wanted, Map<String, String> asked, Function<Map<String, String>, Answer> ask) {
        for (String value : TopicSettings.choicesFor(name, wanted)) {
            asked.put(name, value);
            Optional<Map<String, String>> allowed = settingsIn(ask.apply(asked));
            if (allowed.isPresent()) {
                return allowed;
            }
        }
        asked.remove(name);
        return Optional.empty();
    }

    private static TopicPlan judge(
            String topic,
            TopicUse use,
            int replicas,
            Map<String, String> wanted,
            Map<String, String> asked,
            Map<String, String> expected) {
        List<String> needs = new ArrayList<>(
                use == TopicUse.EXTERNAL ? List.of() : TopicSettings.corrections(use, expected, replicas));
        List<String> wishes = new ArrayList<>();
        new TreeMap<>(wanted).forEach((name, value) -> {
            boolean isSettled = value.equals(expected.get(name))
                    || UNREMARKABLE.contains(name)
                    || needs.stream().anyMatch(need -> need.startsWith(name + "="));
            if (!isSettled && name.startsWith("message.timestamp.") && use != TopicUse.TICKS) {
                needs.add(name + "=" + value);
            } else if (!isSettled) {
                wishes.add(name + "=" + expected.getOrDefault(name, "its default") + " instead of " + value);
            }
        });
        return new TopicPlan(
                asked,
                expected,
                needs.isEmpty()
                        ? List.of()
                        : List.of(
                                "topic " + topic + " needs " + String.join(", ", needs)
                                        + ", which this Kafka's rules forbid; have its operator allow that, or create the topic"),
                wishes.isEmpty()
                        ? List.of()
                        : List.of("by this Kafka's rules, topic " + topic + " gets " + String.join(", ", wishes)));
    }

    private static Optional<Map<String, String>> settingsIn(Answer answer) {
        return answer instanceof Answer.Allowed(Map<String, String> settings)
                ? Optional.of(settings)
                : Optional.empty();
    }

    private static Map<String, String> merged(Map<String, String> asked, Map<String, String> told) {
        Map<String, String> settings = new HashMap<>(asked);
        settings.putAll(told);
        return settings;
    }
}
