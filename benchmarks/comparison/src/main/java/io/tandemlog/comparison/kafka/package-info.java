/** Runs the benchmark's load and check against Apache Kafka. */
@NullMarked
package io.tandemlog.comparison.kafka;

import org.jspecify.annotations.NullMarked;
