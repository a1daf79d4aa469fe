package dev.tidewater.verify.sim.twins;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What a run or the batch computation has given, without any order that a job does not promise. */
final class Answers {
    private final Recipe recipe;
    private final Map<String, List<String>> lists = new TreeMap<>();

    Answers(Recipe recipe) {
        this.recipe = recipe;
    }

    void add(String topic, String key, String text) {
        boolean isResult = topic.equals(Graph.RESULTS.topic());
        if (isResult && recipe.endsWithUpdates()) {
            addUpdate(key + " for " + text.substring(0, text.indexOf('=')), text);
            return;
        }
        addTo(isResult ? topic + " of " + key : topic, text, isResult && recipe.isOrdered());
    }

    /** The corrections of several senders come in any order, but each adds one record to the result before it. */
    private void addUpdate(String window, String text) {
        List<String> before = lists.put("the last result of " + window, List.of(text));
        long sumBefore = before == null || text.endsWith("/1") ? 0 : sumIn(before.getFirst());
        addTo("what the results of " + window + " have added", String.valueOf(sumIn(text) - sumBefore), false);
    }

    private static long sumIn(String update) {
        return Long.parseLong(update.substring(update.indexOf('=') + 1, update.indexOf('/')));
    }

    private void addTo(String name, String text, boolean isOrdered) {
        List<String> list = lists.computeIfAbsent(name, _ -> new ArrayList<>());
        int place = isOrdered ? list.size() : Collections.binarySearch(list, text);
        list.add(place < 0 ? ~place : place, text);
    }

    /** Describes the first difference, if there is any. */
    Optional<String> differenceFrom(Answers right) {
        Set<String> names = new TreeSet<>(lists.keySet());
        names.addAll(right.lists.keySet());
        for (String name : names) {
            Object[] own = lists.getOrDefault(name, List.of()).toArray();
            Object[] wanted = right.lists.getOrDefault(name, List.of()).toArray();
            int at = Arrays.mismatch(own, wanted);
            if (at >= 0) {
                return Optional.of(name + ": " + describe(own, at) + " instead of " + describe(wanted, at));
            }
        }
        return Optional.empty();
    }

    private static String describe(Object[] list, int at) {
        return (at < list.length ? list[at] : "nothing") + " (number " + (at + 1) + " of " + list.length + ")";
    }
}
