package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.keyspace.Slice;
import java.util.ArrayList;
import java.util.List;

/** Questions about a list of layers, which is always newest first. The order of two layers matters only where they overlap. */
public final class SstViews {
    private SstViews() {}

    /** The parts that lie in a slice. */
    public static List<SstView> within(Slice slice, List<SstView> layers) {
        return layers.stream()
                .filter(layer -> layer.slice().overlaps(slice))
                .map(layer -> new SstView(layer.run(), layer.slice().intersect(slice)))
                .toList();
    }

    public static long bytes(List<SstView> layers) {
        long bytes = 0;
        for (SstView layer : layers) {
            bytes += layer.bytes();
        }
        return bytes;
    }

    /** The narrowest slice that covers one or more layers. */
    public static Slice hull(List<SstView> layers) {
        return layers.stream().map(SstView::slice).reduce(Slice::hull).orElseThrow();
    }

    /** The most layers that any one hash has, which is the most that a read can visit. */
    public static int depth(List<SstView> layers) {
        int[] starts =
                layers.stream().mapToInt(layer -> layer.slice().from()).sorted().toArray();
        int[] ends = layers.stream()
                .mapToInt(layer -> layer.slice().until())
                .sorted()
                .toArray();
        int deepest = 0;
        int ended = 0;
        for (int started = 1; started <= starts.length; started++) {
            while (ends[ended] <= starts[started - 1]) {
                ended++;
            }
            deepest = Math.max(deepest, started - ended);
        }
        return deepest;
    }

    /** The place of the layer of which this is the whole or a part. */
    public static int indexOf(SstView part, List<SstView> layers) {
        for (int index = 0; index < layers.size(); index++) {
            SstView layer = layers.get(index);
            if (layer.slice().covers(part.slice()) && layer.run().equals(part.run())) {
                return index;
            }
        }
        throw new IllegalArgumentException(part + " is not among " + layers);
    }

    /**
     * Puts the outputs of a merge in the place of its inputs. What a layer has outside an input's slice stays.
     *
     * @param inputs parts of layers, between which no other layer of their family lies within their hull
     */
    public static List<SstView> replace(List<SstView> inputs, List<SstView> outputs, List<SstView> layers) {
        List<SstView> replaced = new ArrayList<>(layers);
        replaced.addAll(indexOf(inputs.getFirst(), replaced), outputs);
        for (SstView input : inputs) {
            int index = indexOf(input, replaced);
            Slice whole = replaced.remove(index).slice();
            if (input.slice().until() < whole.until()) {
                replaced.add(
                        index, new SstView(input.run(), new Slice(input.slice().until(), whole.until())));
            }
            if (whole.from() < input.slice().from()) {
                replaced.add(
                        index,
                        new SstView(
                                input.run(),
                                new Slice(whole.from(), input.slice().from())));
            }
        }
        return List.copyOf(replaced);
    }
}
