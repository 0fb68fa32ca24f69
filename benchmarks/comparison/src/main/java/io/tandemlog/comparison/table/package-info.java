/** Runs several systems alternately, and summarizes their reports as a table and a chart. */
@NullMarked
package io.tandemlog.comparison.table;

import org.jspecify.annotations.NullMarked;
