package io.tandemlog.comparison.kafka;

import io.tandemlog.bench.driver.DriverClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Transactional producers that take turns in filling a transaction from one queue. */
final class ProducerGroup {
  private static final int QUEUE_CAPACITY = 16_384;
  private static final long POLL_INTERVAL_NANOS = 200_000;

  /** A bound on a record's header plus its batch's header. */
  private static final int MAX_OVERHEAD_BYTES = 96;

  final BlockingQueue<Submission> queue = new ArrayBlockingQueue<>(QUEUE_CAPACITY);
  private final Semaphore turn = new Semaphore(1, true);
  private final String topic;
  private final ClientOptions options;
  private final LongAdder transactionCount;

  /** Guarded by {@link #turn}. */
  private CountDownLatch lastTransactionWritten = new CountDownLatch(0);

  ProducerGroup(String topic, ClientOptions options, LongAdder transactionCount) {
    this.topic = topic;
    this.options = options;
    this.transactionCount = transactionCount;
  }

  KafkaProducer<String, byte[]> createProducer(String servers) {
    Map<String, Object> settings = new HashMap<>();
    settings.put("bootstrap.servers", servers);
    settings.put("transactional.id", UUID.randomUUID().toString());
    settings.put("acks", "all");
    // A commit flushes, so each partition gets one batch per transaction.
    settings.put("linger.ms", "60000");
    settings.put("batch.size", options.batchBytes);
    settings.put("max.request.size", "33554432");
    settings.put("buffer.memory", "268435456");
    settings.put("send.buffer.bytes", "-1");
    settings.put("retry.backoff.ms", "2");
    settings.put("compression.type", options.compression);
    settings.put("compression.zstd.level", "1");
    settings.putAll(options.producerOverrides);
    KafkaProducer<String, byte[]> producer =
        new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer());
    producer.initTransactions();
    return producer;
  }

  /** Commits transactions until the thread is interrupted. */
  void runProducer(KafkaProducer<String, byte[]> producer) {
    try {
      while (true) {
        turn.acquire();
        List<Submission> submissions = fillTransaction(producer, lastTransactionWritten);
        CountDownLatch written = new CountDownLatch(1);
        lastTransactionWritten = written;
        turn.release();
        producer.flush();
        written.countDown();
        producer.commitTransaction();
        transactionCount.increment();
        submissions.forEach(Submission::completeStep);
      }
    } catch (InterruptedException | InterruptException e) {
      producer.close(Duration.ZERO);
    }
  }

  /**
   * Buffers records in {@code producer}, which meanwhile adds their partitions to the transaction.
   * To keep each sender's order, no record leaves the producer before {@code previousWritten}.
   */
  private List<Submission> fillTransaction(
      KafkaProducer<String, byte[]> producer, CountDownLatch previousWritten)
      throws InterruptedException {
    List<Submission> submissions = new ArrayList<>(List.of(queue.take()));
    long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(options.commitIntervalMillis);
    producer.beginTransaction();
    int sentCount = 0;
    long bufferedBytes = 0;
    while (true) {
      boolean isLast = System.nanoTime() - endNanos >= 0 && previousWritten.getCount() == 0;
      queue.drainTo(submissions);
      if (sentCount == submissions.size() && !isLast) {
        LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      }
      for (; sentCount < submissions.size(); sentCount++) {
        for (DriverClient.Append append : submissions.get(sentCount).appends) {
          bufferedBytes += append.stream().length() + append.data().length + MAX_OVERHEAD_BYTES;
          if (bufferedBytes >= options.batchBytes) {
            // The producer sends a full batch without a flush.
            previousWritten.await();
          }
          // A failed send makes the commit fail.
          var _ = producer.send(new ProducerRecord<>(topic, append.stream(), append.data()));
        }
      }
      if (isLast) {
        return submissions;
      }
    }
  }
}
