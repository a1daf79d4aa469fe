package dev.tidewater.adapters.snapshots;

import java.net.URI;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A parsed {@code s3://} location.
 *
 * @param prefix empty, or ending in a slash
 * @param endpoints sorted, so that nodes which list them differently agree on where an object is
 * @param isMirrored whether the endpoints form pairs, each a {@link MirroredStore}
 */
record S3Location(
        String bucket,
        String prefix,
        List<URI> endpoints,
        @Nullable String region,
        boolean isMirrored) {
    static S3Location parse(String location) {
        URI uri = URI.create(location);
        if (!"s3".equals(uri.getScheme()) || uri.getAuthority() == null) {
            throw invalid(location, "it names no S3 bucket");
        }
        List<URI> endpoints = List.of();
        String region = null;
        boolean isMirrored = false;
        for (String option :
                uri.getQuery() == null ? new String[0] : uri.getQuery().split("&", -1)) {
            String value = option.substring(option.indexOf('=') + 1);
            if (option.startsWith("endpoint=")) {
                endpoints = Stream.of(value.split(",", -1))
                        .map(text -> endpoint(location, text))
                        .sorted()
                        .toList();
            } else if (option.startsWith("region=") && !value.isEmpty()) {
                region = value;
            } else if (option.equals("mirrored")) {
                // Lets a benchmark lose a store's machine. Off by default, since it doubles the bytes and repairs
                // nothing. Turn it on for a run with many stores. See journal/runs/the-fleet-on-separate-machines.md.
                isMirrored = true;
            } else {
                throw invalid(location, "'" + option + "' is not an option");
            }
        }
        if (isMirrored && (endpoints.isEmpty() || endpoints.size() % 2 != 0)) {
            throw invalid(location, "'mirrored' needs an even number of endpoints");
        }
        String path = uri.getPath().replaceAll("^/+|/+$", "");
        return new S3Location(uri.getAuthority(), path.isEmpty() ? "" : path + "/", endpoints, region, isMirrored);
    }

    private static URI endpoint(String location, String text) {
        if (!text.matches("https?://.+")) {
            throw invalid(location, "the endpoint '" + text + "' is not an http or https URL");
        }
        return URI.create(text);
    }

    private static IllegalArgumentException invalid(String location, String why) {
        return new IllegalArgumentException(
                "cannot use the store %s: %s; give a directory or s3://bucket/prefix[?endpoint=URL&region=R]"
                        .formatted(location, why));
    }
}
