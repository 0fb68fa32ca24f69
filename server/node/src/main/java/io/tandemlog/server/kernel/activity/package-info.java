/** Measures recent traffic for the status page and {@code tandem top}. */
@NullMarked
package io.tandemlog.server.kernel.activity;

import org.jspecify.annotations.NullMarked;
