/** Moves the bytes of exchanges over the product's hops and to disk, without a protocol. */
@NullMarked
package io.tandemlog.comparison.roofline;

import org.jspecify.annotations.NullMarked;
