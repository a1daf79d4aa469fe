package dev.tidewater.verify.chaos.check;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.tidewater.verify.chaos.record.Entry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** P1: every event that Kafka acknowledged is reflected exactly once, in state and in every output. */
record ExactlyOnceCheck(History history, Oracle oracle, Findings findings) {
    private record Keyed<T>(String key, T value) {}

    void run() {
        checkResults();
        checkNotices();
        checkRejects();
    }

    /** The oracle trusts the input topic, so that is first held against what the senders were told. */
    static void checkInput(List<Entry.Sent> sends, List<Entry.Input> inputs, Findings findings) {
        Map<Long, List<Entry.Input>> byId = inputs.stream().collect(groupingBy(Entry.Input::id));
        for (Entry.Sent sent : sends) {
            List<Entry.Input> copies = byId.getOrDefault(sent.id(), List.of());
            boolean intact = copies.stream()
                    .allMatch(copy -> Entry.Sent.fingerprintOf(copy.key(), copy.value()) == sent.fingerprint());
            boolean asTold = switch (sent.outcome()) {
                case ACKNOWLEDGED -> copies.size() == 1 && copies.getFirst().offset() == sent.offset();
                case FAILED -> copies.isEmpty();
                case UNKNOWN -> copies.size() <= 1;
            };
            findings.require(intact && asTold, "Kafka holds ", copies, " for ", sent);
        }
    }

    /** The total does not depend on order, so a wrong one means an event lost or doubled. */
    private void checkResults() {
        Set<Keyed<Long>> seen = new HashSet<>();
        for (Entry.Result result : history.results()) {
            Optional<Usage> shown = Usage.parse(result.value());
            Optional<Usage> expected =
                    shown.flatMap(usage -> oracle.meter(result.key()).after(usage.events()));
            findings.require(
                    expected.isPresent() && expected.map(Usage::totalWh).equals(shown.map(Usage::totalWh)),
                    result,
                    " should be ",
                    expected);
            shown.ifPresent(usage ->
                    findings.require(seen.add(new Keyed<>(result.key(), usage.events())), result, " is a repeat"));
        }
        oracle.meters()
                .forEach((key, meter) -> findings.require(
                        seen.contains(new Keyed<>(key, (long) meter.events())),
                        "no result covers event ",
                        meter.events(),
                        " of ",
                        key));
    }

    private void checkNotices() {
        Map<Keyed<String>, Long> shown = history.notices().stream()
                .map(notice -> new Keyed<>(notice.key(), Canonical.textOf(notice.value())))
                .collect(groupingBy(notice -> notice, HashMap::new, counting()));
        oracle.meters().forEach((key, meter) -> {
            for (String notice : meter.notices()) {
                long copies = Objects.requireNonNullElse(shown.remove(new Keyed<>(key, notice)), 0L);
                findings.require(copies == 1, "notice ", notice, " of ", key, " came ", copies, " times");
            }
        });
        shown.keySet().forEach(notice -> findings.require(false, "nothing calls for the notice ", notice));
    }

    private void checkRejects() {
        Map<Long, List<Entry.Reject>> shown =
                new HashMap<>(history.rejects().stream().collect(groupingBy(Entry.Reject::inputOffset)));
        oracle.rejects().forEach((offset, input) -> {
            List<Entry.Reject> copies = Objects.requireNonNullElse(shown.remove(offset), List.of());
            findings.require(
                    copies.size() == 1 && isFaithful(copies.getFirst(), input), input, " was rejected as ", copies);
        });
        shown.values().forEach(copies -> findings.require(false, "nothing calls for ", copies));
    }

    private static boolean isFaithful(Entry.Reject reject, Entry.Input input) {
        return Objects.equals(reject.key(), input.key())
                && Objects.equals(reject.value(), InputRules.keptOf(input.value()))
                && reject.reason() != null;
    }
}
