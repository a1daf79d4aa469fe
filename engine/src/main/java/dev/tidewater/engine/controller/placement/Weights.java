package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.controller.placement.Profile.Segment;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.LoadBuckets;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Turns the measurements of sorted holdings into profiles, believing only what chance cannot explain. */
final class Weights {
    /** What an empty partition counts as, so that a job with next to no state is placed by hash width. */
    private static final double EMPTY_PARTITION_BYTES = 64 * 1024;

    /** A range's bytes count its changes since its last snapshot, so they rise and fall by this much and mean nothing by it. */
    private static final double RECENT_BYTES = 32 << 20;

    /** The share of load that is always attributed by size, so that idle ranges weigh something. */
    private static final double SIZE_SHARE = 0.02;

    /** Below this many events a second for each worker, size makes up the rest: a stray burst strains nobody. */
    private static final double QUIET_RATE = 1000;

    private static final double NOISE_DEVIATIONS = 4;

    /** So few hashes rarely hold more than one key, whatever they weigh. */
    private static final int ONE_KEY_WIDTH = 256;

    private Weights() {}

    static Profile ofSize(List<Holding> holdings) {
        double bytes = 0;
        double width = 0;
        for (Holding holding : holdings) {
            bytes += (double) holding.bytes();
            width += width(holding);
        }
        List<Segment> segments = new ArrayList<>();
        for (Holding holding : holdings) {
            double expected = bytes / width * width(holding);
            double believed =
                    Math.abs((double) holding.bytes() - expected) <= RECENT_BYTES ? expected : (double) holding.bytes();
            segments.add(new Segment(holding.range(), believed + EMPTY_PARTITION_BYTES * width(holding), false));
        }
        return new Profile(segments);
    }

    /** @param size stands in for the load of ranges that are not measured yet, and of a job that is nearly idle */
    static Profile ofLoad(List<Holding> holdings, Profile size, int workers) {
        double totalRate = 0;
        double measuredSize = 0;
        for (Holding holding : holdings) {
            totalRate += (double) holding.totalLoad();
            measuredSize += holding.load().isEmpty() ? 0 : size.weight(holding.range());
        }
        double ratePerByte = measuredSize == 0 ? 0 : totalRate / measuredSize;
        double paddingPerByte = Math.max(SIZE_SHARE * ratePerByte, QUIET_RATE * workers / size.total() - ratePerByte);
        List<Segment> segments = new ArrayList<>();
        for (Holding holding : holdings) {
            double bytes = size.weight(holding.range());
            double rate = holding.load().isEmpty() ? ratePerByte * bytes : rate(holding);
            addSegments(holding, rate, paddingPerByte * bytes, segments);
        }
        return new Profile(capSpikes(segments, workers));
    }

    /** Load for each byte against the job's mean, in steps so coarse that an evenly loaded job has only one. */
    static long heat(Range range, Profile load, Profile size) {
        return Math.round(Math.log(load.weight(range) / load.total() / (size.weight(range) / size.total())));
    }

    /** The load within one range, however light. */
    static Profile within(Holding holding) {
        List<Segment> segments = new ArrayList<>();
        addSegments(holding, rate(holding), 1, segments);
        return new Profile(segments);
    }

    private static void addSegments(Holding holding, double rate, double padding, List<Segment> segments) {
        List<Segment> own = new ArrayList<>();
        addBuckets(holding, rate, padding, own);
        for (Holding.HotKey key : holding.hotKeys()) {
            own = withSpike(own, new Range(holding.range().partition(), key.slice()), (double) key.load());
        }
        segments.addAll(own);
    }

    /** The spike takes in the weight that lay there before. */
    private static List<Segment> withSpike(List<Segment> segments, Range spike, double load) {
        List<Segment> result = new ArrayList<>();
        double weight = load;
        for (Segment segment : segments) {
            if (!segment.range().overlaps(spike)) {
                result.add(segment);
                continue;
            }
            double perHash = segment.weight() / segment.range().slice().width();
            weight += perHash * segment.range().slice().intersect(spike.slice()).width();
            Ranges.without(segment.range(), spike)
                    .forEach(rest ->
                            result.add(new Segment(rest, perHash * rest.slice().width(), segment.spike())));
        }
        result.add(new Segment(spike, weight, true));
        result.sort(Comparator.comparing(Segment::range));
        return result;
    }

    private static void addBuckets(Holding holding, double rate, double padding, List<Segment> segments) {
        double measured = rate(holding);
        if (isFlat(holding.load(), measured)) {
            segments.add(new Segment(
                    holding.range(), rate + padding, holding.range().slice().width() < ONE_KEY_WIDTH));
            return;
        }
        Slice slice = holding.range().slice();
        double usual = median(holding.load());
        for (int bucket = 0; bucket < LoadBuckets.COUNT; bucket++) {
            int from = bucketStart(slice, bucket);
            int until = bucketStart(slice, bucket + 1);
            if (from < until) {
                long count = holding.load().get(bucket);
                double weight = rate * (double) count / measured + padding * (until - from) / slice.width();
                boolean spike = until - from < ONE_KEY_WIDTH
                        || ((double) count > 2 * usual && !withinNoise((double) count, usual));
                segments.add(
                        new Segment(new Range(holding.range().partition(), new Slice(from, until)), weight, spike));
            }
        }
    }

    /** No key can use more than one worker, so it counts as one worker's share and the others share what is left. */
    private static List<Segment> capSpikes(List<Segment> segments, int workers) {
        double rest = 0;
        double[] spikes = new double[segments.size()];
        int count = 0;
        for (Segment segment : segments) {
            rest += segment.weight();
            if (segment.spike()) {
                spikes[count++] = segment.weight();
            }
        }
        Arrays.sort(spikes, 0, count);
        int sharers = workers;
        while (count > 0 && sharers > 1 && spikes[count - 1] > rest / sharers) {
            rest -= spikes[--count];
            sharers--;
        }
        double share = rest / sharers;
        List<Segment> capped = new ArrayList<>(segments.size());
        for (Segment segment : segments) {
            capped.add(
                    segment.spike() && segment.weight() > share ? new Segment(segment.range(), share, true) : segment);
        }
        return capped;
    }

    private static boolean isFlat(List<Long> load, double total) {
        for (long count : load) {
            if (!withinNoise((double) count, total / load.size())) {
                return false;
            }
        }
        return true;
    }

    /** Treats a rate as a Poisson count over one second, which overstates the noise of any longer measurement. */
    private static boolean withinNoise(double count, double expected) {
        return Math.abs(count - expected) <= NOISE_DEVIATIONS * Math.sqrt(expected + 1);
    }

    private static double median(List<Long> load) {
        long[] sorted = new long[load.size()];
        for (int i = 0; i < sorted.length; i++) {
            sorted[i] = load.get(i);
        }
        Arrays.sort(sorted);
        return (double) sorted[sorted.length / 2];
    }

    /** The inverse of {@link LoadBuckets#of}. */
    private static int bucketStart(Slice slice, int bucket) {
        return slice.from() + (int) Math.ceilDiv((long) bucket * slice.width(), LoadBuckets.COUNT);
    }

    private static double rate(Holding holding) {
        double rate = 0;
        for (long count : holding.load()) {
            rate += (double) count;
        }
        return rate;
    }

    /** In partitions. */
    private static double width(Holding holding) {
        return (double) holding.range().slice().width() / Keys.HASH_LIMIT;
    }
}
