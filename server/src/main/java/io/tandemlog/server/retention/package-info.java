/** Turns retention rules into trim operations, on each partition's leader. */
@NullMarked
package io.tandemlog.server.retention;

import org.jspecify.annotations.NullMarked;
