package io.tandemlog.archive.store;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.S3Configuration;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/** Stores objects under a path of an S3 bucket. No other class refers to the AWS SDK. */
public final class S3Store implements ObjectStore, UrlSigner {
  public static final String SCHEME = "s3://";

  private static final Pattern URL = Pattern.compile(SCHEME + "([\\w.-]+)(?:/+(.*?))?/*");
  private static final Duration SIGNATURE_LIFETIME = Duration.ofMinutes(15);

  /** About the size of a listing's page of 1,000 objects. */
  private static final int PAGE_BYTES = 512 << 10;

  private static final int RANGE_NOT_SATISFIABLE = 416;

  /** The JDK's default of 5 would make most parallel reads open a new connection. */
  private static final String MAX_IDLE_CONNECTION_COUNT = "256";

  private final String bucket;
  private final String keyPrefix;
  private final S3Client client;
  private final S3Presigner presigner;
  private final RequestRunner runner = RequestRunner.createForSockets(RequestRunner.BASE_TIMEOUT);

  S3Store(String url, @Nullable URI endpoint, Region region, AwsCredentialsProvider credentials) {
    Matcher matcher = URL.matcher(url);
    if (!matcher.matches()) {
      // The URL is not repeated, because it may have a credential before the bucket.
      throw new IllegalArgumentException("expected an S3 target of the form s3://BUCKET/PATH");
    }
    bucket = matcher.group(1);
    String path = Objects.requireNonNullElse(matcher.group(2), "");
    keyPrefix = path.isEmpty() ? "" : path + "/";
    // Some servers normalize such a path in an object's key, but not in the prefix of a listing.
    if (("/" + keyPrefix).matches("(?s).*/\\.{0,2}/.*")) {
      throw new IllegalArgumentException(
          "the path of an S3 target must not have an empty segment, \".\" or \"..\"");
    }
    // Other servers than Amazon's often lack a host name per bucket, and the optional checksums.
    S3Configuration configuration =
        S3Configuration.builder().pathStyleAccessEnabled(endpoint != null).build();
    S3ClientBuilder clientBuilder =
        S3Client.builder()
            .httpClientBuilder(UrlConnectionHttpClient.builder())
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(configuration)
            .region(region)
            .credentialsProvider(credentials);
    S3Presigner.Builder presignerBuilder =
        S3Presigner.builder()
            .serviceConfiguration(configuration)
            .region(region)
            .credentialsProvider(credentials);
    if (endpoint != null) {
      clientBuilder.endpointOverride(endpoint);
      presignerBuilder.endpointOverride(endpoint);
    }
    client = clientBuilder.build();
    presigner = presignerBuilder.build();
  }

  /**
   * Opens {@code s3://BUCKET/PATH} with the SDK's default credentials.
   *
   * @param givenEndpoint the server, or null for that of the environment, or else Amazon's
   * @param givenRegion null for that of the environment, or else for the SDK's default or, with an
   *     endpoint, us-east-1
   */
  public static ObjectStore openStore(
      String url, @Nullable URI givenEndpoint, @Nullable String givenRegion) {
    URI endpoint =
        givenEndpoint != null
            ? givenEndpoint
            : readVariable("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL").map(URI::create).orElse(null);
    String region =
        givenRegion != null
            ? givenRegion
            : readVariable("AWS_REGION", "AWS_DEFAULT_REGION").orElse(null);
    if (endpoint != null && !endpoint.toString().matches("https?://[^@?]+")) {
      throw new IllegalArgumentException(
          "expected an S3 endpoint of the form http[s]://HOST[:PORT]");
    }
    System.getProperties().putIfAbsent("http.maxConnections", MAX_IDLE_CONNECTION_COUNT);
    try {
      Region resolvedRegion =
          region != null
              ? Region.of(region)
              : endpoint != null
                  ? Region.US_EAST_1
                  : new DefaultAwsRegionProviderChain().getRegion();
      return new S3Store(
          url, endpoint, resolvedRegion, DefaultCredentialsProvider.builder().build());
    } catch (SdkException e) {
      throw new ObjectStoreException("cannot open the S3 target: " + e.getMessage());
    }
  }

  @Override
  public void putObject(String name, ByteString content) {
    String digest = ContentDigest.computeValue(content.asReadOnlyByteBuffer());
    RequestProgress progress = new RequestProgress();
    callService(
        "write",
        name,
        content.size(),
        progress,
        key ->
            client.putObject(
                request -> request.bucket(bucket).key(key).contentMD5(digest),
                RequestBody.fromContentProvider(
                    () -> progress.trackInput(content.newInput()),
                    content.size(),
                    "application/octet-stream")));
  }

  @Override
  public byte[] readRange(String name, long position, int length) {
    String range = "bytes=" + position + "-" + (position + length - 1);
    RequestProgress progress = new RequestProgress();
    byte[] bytes =
        callService("read", name, length, progress, key -> readBody(key, range, length, progress));
    if (bytes.length < length) {
      throw new TruncatedObjectException(this + name, position, length, bytes.length);
    }
    return bytes;
  }

  /** Returns the bytes of {@code range} that exist, which are at most {@code maxLength}. */
  private byte[] readBody(String key, String range, int maxLength, RequestProgress progress) {
    try {
      return client.getObject(
          request -> request.bucket(bucket).key(key).range(range),
          (response, body) -> {
            // Without a stated length, a short body may be the result of a lost connection.
            long length = Objects.requireNonNullElse(response.contentLength(), (long) maxLength);
            byte[] bytes = new byte[Math.clamp(length, 0, maxLength)];
            if (progress.trackInput(body).readNBytes(bytes, 0, bytes.length) != length
                || body.read() >= 0) {
              throw new IOException("the response does not have the size of the range " + range);
            }
            return bytes;
          });
    } catch (AwsServiceException e) {
      if (e.statusCode() != RANGE_NOT_SATISFIABLE) {
        throw e;
      }
      return new byte[0];
    }
  }

  @Override
  public SortedMap<String, Long> listObjects(String directory) {
    SortedMap<String, Long> sizes = new TreeMap<>();
    visitPages(directory, /* delimiter= */ null, page -> sizes.putAll(getSizes(page)));
    return sizes;
  }

  @Override
  public SortedSet<String> listDirectories(String directory) {
    List<String> keys = new ArrayList<>();
    visitPages(
        directory,
        "/",
        page -> {
          page.commonPrefixes().forEach(common -> keys.add(common.prefix()));
          // A server that ignores the delimiter lists every object instead.
          page.contents().forEach(object -> keys.add(object.key()));
        });
    return ObjectNames.findDirectories(
        directory, keys.stream().map(key -> key.substring(keyPrefix.length())));
  }

  private void visitPages(
      String directory, @Nullable String delimiter, Consumer<ListObjectsV2Response> visitor) {
    Iterator<ListObjectsV2Response> pages =
        client
            .listObjectsV2Paginator(
                request ->
                    request.bucket(bucket).prefix(keyPrefix + directory + "/").delimiter(delimiter))
            .iterator();
    while (pages.hasNext()) {
      callService(
          "list",
          directory + "/",
          PAGE_BYTES,
          _ -> {
            ListObjectsV2Response page = pages.next();
            visitor.accept(page);
            return page;
          });
    }
  }

  private Map<String, Long> getSizes(ListObjectsV2Response page) {
    return page.contents().stream()
        .filter(object -> !object.key().endsWith("/"))
        .collect(
            Collectors.toMap(object -> object.key().substring(keyPrefix.length()), S3Object::size));
  }

  @Override
  public void deleteObject(String name) {
    callService(
        "delete", name, 0, key -> client.deleteObject(request -> request.bucket(bucket).key(key)));
  }

  @Override
  public UrlSigner getUrlSigner() {
    return this;
  }

  @Override
  public String signUpload(String name) {
    return callService(
            "sign",
            name,
            0,
            key ->
                presigner.presignPutObject(
                    signing ->
                        signing
                            .signatureDuration(SIGNATURE_LIFETIME)
                            .putObjectRequest(request -> request.bucket(bucket).key(key))))
        .url()
        .toString();
  }

  @Override
  public String signDownload(String name) {
    return callService(
            "sign",
            name,
            0,
            key ->
                presigner.presignGetObject(
                    signing ->
                        signing
                            .signatureDuration(SIGNATURE_LIFETIME)
                            .getObjectRequest(request -> request.bucket(bucket).key(key))))
        .url()
        .toString();
  }

  @Override
  public void close() {
    presigner.close();
    client.close();
  }

  @Override
  public String toString() {
    return SCHEME + bucket + "/" + keyPrefix;
  }

  private static Optional<String> readVariable(String name, String fallbackName) {
    return Optional.ofNullable(System.getenv().getOrDefault(name, System.getenv(fallbackName)));
  }

  private <T> T callService(
      String verb, String name, int byteCount, Function<String, T> callWithKey) {
    return callService(verb, name, byteCount, new RequestProgress(), callWithKey);
  }

  /** The SDK's providers of credentials throw exceptions of any type, which the runner converts. */
  private <T> T callService(
      String verb,
      String name,
      int byteCount,
      RequestProgress progress,
      Function<String, T> callWithKey) {
    UnaryOperator<String> describeFailure =
        cause -> "cannot %s %s%s: %s".formatted(verb, this, name, cause);
    return runner.runRequest(
        byteCount,
        () -> {
          try {
            return callWithKey.apply(keyPrefix + name);
          } catch (AwsServiceException e) {
            // The server's own message can repeat the access key or the signature.
            String code = e.awsErrorDetails() == null ? null : e.awsErrorDetails().errorCode();
            String message =
                describeFailure.apply(
                    "HTTP status " + e.statusCode() + (code == null ? "" : ", " + code));
            throw "NoSuchKey".equals(code)
                ? new MissingObjectException(message)
                : new ObjectStoreException(message);
          } catch (SdkException e) {
            throw new ObjectStoreException(describeFailure.apply(String.valueOf(e.getMessage())));
          }
        },
        progress,
        describeFailure.andThen(ObjectStoreException::new));
  }
}
