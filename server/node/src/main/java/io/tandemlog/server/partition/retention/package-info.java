/**
 * Turns the controller's retention rules into trims. A partition takes part through {@link
 * io.tandemlog.server.partition.retention.RetentionIndex} and {@link
 * io.tandemlog.server.partition.retention.RetainedPartition}. See {@code
 * journal/decisions/retention.md}.
 */
@NullMarked
package io.tandemlog.server.partition.retention;

import org.jspecify.annotations.NullMarked;
