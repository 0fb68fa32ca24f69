package io.tandemlog.bench.report;

/** The intervals that are measured from an exchange's intended send time. */
public enum Latency {
  /** Until the acknowledgement. */
  ACK,
  /** Until the receiver's own follow has the result. */
  DELIVERY,
  /** The part of {@link #DELIVERY} whose exchanges waited for an unavailable partition. */
  AFFECTED_DELIVERY,
  /** The part of {@link #DELIVERY} with several receivers or a large result. */
  LARGE_DELIVERY,
  /** Until a healthy observer's follow has a record. */
  OBSERVER_DELIVERY,
  /** Until the generator passed it to a client that had capacity. */
  GENERATOR_LAG
}
