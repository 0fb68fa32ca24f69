/** Checks a complete record of what clients sent and received against the promises P1 to P8. */
@NullMarked
package io.tandemlog.checker.history;

import org.jspecify.annotations.NullMarked;
