package io.tandemlog.comparison.kafka;

import io.tandemlog.bench.driver.Driver;
import io.tandemlog.bench.driver.DriverClient;
import io.tandemlog.checker.digest.DeliveredRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * Maps streams to the keys of one topic. Kafka has no offsets or follows per key, so one consumer
 * per partition numbers each key's records and passes them to all follows in this process.
 */
final class KafkaDriver implements Driver {
  /** Kafka has no commit timestamp. A record's partition offset is reported as its sequence. */
  static final long TIMESTAMP = 0;

  private static final class StreamState {
    final List<DriverClient.FollowListener> listeners = new ArrayList<>(1);
    long nextOffset;
  }

  private final Map<String, StreamState> streams = new ConcurrentHashMap<>();
  private final Map<Long, Submission> submissionsByRecordKey = new ConcurrentHashMap<>();
  private final List<ProducerGroup> groups = new ArrayList<>();
  private final List<Thread> producerThreads = new ArrayList<>();
  private final AtomicInteger clientCount = new AtomicInteger();
  private final LongAdder transactionCount = new LongAdder();
  private final Consumer<String> errorHandler;
  private volatile boolean isClosed;

  KafkaDriver(String servers, String topic, ClientOptions options, Consumer<String> errorHandler) {
    this.errorHandler = errorHandler;
    for (int groupIndex = 0; groupIndex < options.groupCount; groupIndex++) {
      ProducerGroup group = new ProducerGroup(topic, options, transactionCount);
      groups.add(group);
      for (int index = 0; index < options.rotationSize; index++) {
        KafkaProducer<String, byte[]> producer = group.createProducer(servers);
        producerThreads.add(startThread(() -> group.runProducer(producer)));
      }
    }
    for (int index = 0; index < options.partitionCount; index++) {
      TopicPartition partition = new TopicPartition(topic, index);
      startThread(() -> consumePartition(servers, partition));
    }
  }

  private Thread startThread(Runnable task) {
    return Thread.ofPlatform()
        .daemon()
        .uncaughtExceptionHandler(
            (_, error) -> errorHandler.accept("a Kafka client failed: " + error))
        .start(task);
  }

  private void consumePartition(String servers, TopicPartition partition) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            servers,
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "earliest",
            "max.partition.fetch.bytes",
            "33554432",
            "max.poll.records",
            "10000",
            "receive.buffer.bytes",
            "-1");
    try (KafkaConsumer<String, byte[]> consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(List.of(partition));
      while (!isClosed) {
        consumer.poll(Duration.ofSeconds(1)).forEach(this::deliverRecord);
      }
    }
  }

  private void deliverRecord(ConsumerRecord<String, byte[]> record) {
    StreamState stream = getStream(record.key());
    long offset;
    synchronized (stream) {
      offset = stream.nextOffset++;
      DeliveredRecord delivered =
          new DeliveredRecord(offset, TIMESTAMP, 0, record.offset(), record.value());
      stream.listeners.forEach(listener -> listener.onRecord(delivered));
    }
    // A duplicate has no submission, so the check finds more delivered than acknowledged records.
    Submission submission = submissionsByRecordKey.remove(Submission.getRecordKey(record.value()));
    if (submission != null) {
      submission.recordOffset(record.key(), offset);
    }
  }

  private StreamState getStream(String name) {
    StreamState stream = streams.get(name);
    return stream != null ? stream : streams.computeIfAbsent(name, _ -> new StreamState());
  }

  @Override
  public DriverClient createClient(boolean hasSlowListeners) {
    if (hasSlowListeners) {
      throw createUnsupportedError("max_records_per_s");
    }
    return new Client(groups.get(clientCount.getAndIncrement() % groups.size()).queue);
  }

  @Override
  public int getOpenClientCount() {
    return clientCount.get();
  }

  @Override
  public long getRefusalCount() {
    return 0;
  }

  @Override
  public Map<String, Long> getRetryCounts() {
    return Map.of("kafka_transactions", transactionCount.sum());
  }

  @Override
  public void close() {
    isClosed = true;
    producerThreads.forEach(Thread::interrupt);
  }

  private static UnsupportedOperationException createUnsupportedError(String feature) {
    return new UnsupportedOperationException("the Kafka driver does not support " + feature);
  }

  private final class Client implements DriverClient {
    private static final int MAX_UNDELIVERED_RECORD_COUNT = 500_000;

    private final BlockingQueue<Submission> queue;

    Client(BlockingQueue<Submission> queue) {
      this.queue = queue;
    }

    @Override
    public CompletableFuture<Void> whenConnected() {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public boolean isWritable() {
      return queue.remainingCapacity() > 0
          && submissionsByRecordKey.size() < MAX_UNDELIVERED_RECORD_COUNT;
    }

    @Override
    public boolean trySubmit(
        List<Append> appends, @Nullable String idempotencyKey, CommitListener listener) {
      if (idempotencyKey != null) {
        listener.onFailed(true, "the Kafka driver does not support idempotency keys");
        return true;
      }
      Submission submission = new Submission(appends, listener);
      appends.forEach(
          append -> submissionsByRecordKey.put(Submission.getRecordKey(append.data()), submission));
      boolean isAccepted = queue.offer(submission);
      if (!isAccepted) {
        appends.forEach(
            append -> submissionsByRecordKey.remove(Submission.getRecordKey(append.data())));
      }
      return isAccepted;
    }

    @Override
    public FollowHandle follow(String name, long start, long recordLimit, FollowListener listener) {
      StreamState stream = getStream(name);
      synchronized (stream) {
        if (recordLimit != UNLIMITED
            || (start != TAIL && Math.max(0, start) != stream.nextOffset)) {
          listener.onEnded(false, "the Kafka driver supports only unlimited follows from the tail");
        } else {
          stream.listeners.add(listener);
          listener.onOpened(stream.nextOffset);
        }
      }
      return () -> {
        synchronized (stream) {
          stream.listeners.remove(listener);
        }
      };
    }

    @Override
    public CompletableFuture<List<OffsetRange>> stat(List<String> names) {
      List<OffsetRange> ranges = new ArrayList<>();
      for (String name : names) {
        StreamState stream = getStream(name);
        synchronized (stream) {
          ranges.add(new OffsetRange(0, stream.nextOffset));
        }
      }
      return CompletableFuture.completedFuture(ranges);
    }

    @Override
    public void setReading(boolean isReading) {
      throw createUnsupportedError("pause_socket");
    }

    @Override
    public void reconnect() {
      throw createUnsupportedError("reconnect_every_s");
    }

    @Override
    public void crash() {
      throw createUnsupportedError("crash_client");
    }

    @Override
    public void close() {}
  }
}
