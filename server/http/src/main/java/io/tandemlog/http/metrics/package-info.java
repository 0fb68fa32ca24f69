/** Samples a node, and formats the sample for Prometheus and for the status page. */
@NullMarked
package io.tandemlog.http.metrics;

import org.jspecify.annotations.NullMarked;
