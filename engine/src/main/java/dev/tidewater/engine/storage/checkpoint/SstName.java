package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Term;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A run's name, which no other writer can ever choose.
 *
 * @param instance tells this job from any other that shares the store, and from an earlier one of the same name
 */
public record SstName(String instance, Term writer, long number) {
    private static final Pattern FORM = Pattern.compile("(.+)\\.(?:[0-9a-f]{2}-)?t(\\d{1,18})\\.r(\\d{1,18})\\.run");

    public static Optional<SstName> parse(String name) {
        Matcher parts = FORM.matcher(name);
        return parts.matches()
                ? Optional.of(new SstName(
                        parts.group(1), new Term(Long.parseLong(parts.group(2))), Long.parseLong(parts.group(3))))
                : Optional.empty();
    }

    /**
     * The name with a hash ahead of its numbers. S3 limits the requests for each prefix of names, and after a failover nearly all
     * reads are of one writer's files.
     */
    public String scattered() {
        int hash = Keys.hash(toString().getBytes(StandardCharsets.UTF_8));
        return instance + "." + HexFormat.of().toHexDigits((byte) hash) + "-" + writer + ".r" + number + ".run";
    }

    @Override
    public String toString() {
        return instance + "." + writer + ".r" + number + ".run";
    }
}
