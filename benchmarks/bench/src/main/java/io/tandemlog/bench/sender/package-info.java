/** Measures one busy sender whose transactions fail, carry conditions or compete for a cursor. */
@NullMarked
package io.tandemlog.bench.sender;

import org.jspecify.annotations.NullMarked;
