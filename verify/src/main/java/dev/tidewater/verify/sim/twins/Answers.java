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
            lists.put("the last result of " + key + " for " + text.substring(0, text.indexOf('=')), List.of(text));
            return;
        }
        List<String> list = lists.computeIfAbsent(isResult ? topic + " of " + key : topic, _ -> new ArrayList<>());
        int place = isResult && recipe.isOrdered() ? list.size() : Collections.binarySearch(list, text);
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
