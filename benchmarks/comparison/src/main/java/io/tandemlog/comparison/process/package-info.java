/** The server processes of a comparison. */
@NullMarked
package io.tandemlog.comparison.process;

import org.jspecify.annotations.NullMarked;
