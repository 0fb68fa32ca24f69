/** The entry point of the comparisons with Kafka and with the hardware's limits. */
@NullMarked
package io.tandemlog.comparison;

import org.jspecify.annotations.NullMarked;
