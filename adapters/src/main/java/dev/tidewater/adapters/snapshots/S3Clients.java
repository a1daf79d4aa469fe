package dev.tidewater.adapters.snapshots;

import java.net.URI;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.S3Configuration;
import software.amazon.awssdk.services.s3.S3ServiceClientConfiguration;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/** Builds S3 clients. Credentials, and a region unless one is given, come from the SDK's usual chain. */
final class S3Clients {
    /** More than there are threads to use them, so that a read never waits for a connection. */
    private static final int MAX_CONNECTIONS = 1024;

    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

    /** Long, because a server may join a large object's parts in silence. Reads have far shorter limits of their own. */
    private static final Duration SILENCE_TIMEOUT = Duration.ofMinutes(2);

    /** A gateway may forget a quiet connection and then drop its packets. A new one costs far less than that timeout. */
    private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(15);

    private S3Clients() {}

    /** @param onThrottled runs for each answer that asks for fewer requests, even if the SDK's next try succeeds */
    static S3Client build(@Nullable URI endpoint, @Nullable String region, Runnable onThrottled) {
        S3ClientBuilder builder = S3Client.builder()
                .overrideConfiguration(all -> all.addExecutionInterceptor(new ThrottleWatch(onThrottled)))
                .httpClientBuilder(http(SILENCE_TIMEOUT));
        if (endpoint != null) {
            // Many servers other than Amazon's lack chunked uploads and trailing checksums. Runs carry their own.
            // Where a checksum is required, as for deleting many objects, older ones know only MD5.
            builder.endpointOverride(endpoint)
                    .addPlugin(LegacyMd5Plugin.create())
                    .region(configuredRegion())
                    .serviceConfiguration(s3 -> s3.pathStyleAccessEnabled(true).chunkedEncodingEnabled(false))
                    .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                    .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
        }
        if (region != null) {
            builder.region(Region.of(region));
        }
        return builder.build();
    }

    /** Another server than Amazon's is not in the region of this machine, so that is not asked for. Most take any. */
    private static Region configuredRegion() {
        try {
            return new AwsRegionProviderChain(new SystemSettingsRegionProvider(), new AwsProfileRegionProvider())
                    .getRegion();
        } catch (SdkClientException _) {
            return Region.US_EAST_1;
        }
    }

    /** With the same server, region and credentials as a client. */
    static PresignedReads presignedReadsBeside(
            S3Client client, @Nullable URI endpoint, String bucket, Runnable onThrottled) {
        S3ServiceClientConfiguration settings = client.serviceClientConfiguration();
        S3Presigner.Builder builder = S3Presigner.builder()
                .s3Client(client)
                .region(settings.region())
                .credentialsProvider(settings.credentialsProvider())
                .serviceConfiguration(S3Configuration.builder()
                        .pathStyleAccessEnabled(endpoint != null)
                        .build());
        settings.endpointOverride().ifPresent(builder::endpointOverride);
        return new PresignedReads(
                builder.build(),
                http(PresignedReads.TIMEOUT).build(),
                bucket,
                new ThrottleWatch(onThrottled)::onStatus);
    }

    private static Apache5HttpClient.Builder http(Duration silenceTimeout) {
        return Apache5HttpClient.builder()
                .maxConnections(MAX_CONNECTIONS)
                .connectionTimeout(CONNECT_TIMEOUT)
                .connectionMaxIdleTime(MAX_IDLE_TIME)
                .socketTimeout(silenceTimeout);
    }

    private record ThrottleWatch(Runnable onThrottled) implements ExecutionInterceptor {
        @Override
        public void afterTransmission(Context.AfterTransmission answer, ExecutionAttributes attributes) {
            onStatus(answer.httpResponse().statusCode());
        }

        void onStatus(int status) {
            if (status == HttpStatusCode.SERVICE_UNAVAILABLE || status == HttpStatusCode.THROTTLING) {
                onThrottled.run();
            }
        }
    }
}
