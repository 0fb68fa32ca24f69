/** An agent host that replies to every input exactly once, through crashes and takeovers. */
@NullMarked
package io.tandemlog.examples;

import org.jspecify.annotations.NullMarked;
