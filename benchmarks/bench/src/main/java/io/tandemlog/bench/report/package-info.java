/** What one machine measures, and how the measurements of all machines become one report. */
@NullMarked
package io.tandemlog.bench.report;

import org.jspecify.annotations.NullMarked;
