package dev.tidewater.verify.chaos.check;

import dev.tidewater.verify.chaos.record.Entry;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What a job that never fails makes of one partition.
 *
 * @param rejects by input offset
 */
record Oracle(Map<String, Meter> meters, Map<Long, Entry.Input> rejects) {
    static Oracle replay(History history) {
        Oracle oracle = new Oracle(new HashMap<>(), new TreeMap<>());
        for (Entry.Input input : history.inputsForTheJob()) {
            String key = input.key();
            Optional<Event> event = InputRules.eventOf(key, input.value(), history.partition(), history.partitions());
            if (key != null && event.isPresent()) {
                oracle.meters.computeIfAbsent(key, _ -> new Meter()).apply(input.offset(), event.get());
            } else {
                oracle.rejects.put(input.offset(), input);
            }
        }
        return oracle;
    }

    Meter meter(String key) {
        Meter meter = meters.get(key);
        return meter != null ? meter : new Meter();
    }
}
