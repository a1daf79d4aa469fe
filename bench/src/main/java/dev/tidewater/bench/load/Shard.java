package dev.tidewater.bench.load;

/** One of several processes that share a load. It has every {@code count}th partition, starting at {@code index}. */
public record Shard(int index, int count) {
    public Shard {
        if (index < 0 || index >= count) {
            throw new IllegalArgumentException(
                    "shards are numbered from 0/" + count + " to " + (count - 1) + "/" + count);
        }
    }

    public static Shard parse(String text) {
        if (!text.matches("\\d+/\\d+")) {
            throw new IllegalArgumentException("write a shard like 0/8");
        }
        int slash = text.indexOf('/');
        return new Shard(Integer.parseInt(text.substring(0, slash)), Integer.parseInt(text.substring(slash + 1)));
    }

    /** The first shard runs the scenario, and the others follow its cues. */
    public boolean leads() {
        return index == 0;
    }

    boolean has(int partition) {
        return partition % count == index;
    }
}
