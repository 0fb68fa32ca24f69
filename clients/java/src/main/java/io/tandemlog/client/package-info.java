/**
 * The Java client. {@link io.tandemlog.client.TandemClient} is the entry point.
 *
 * <p>The package-private classes are of two kinds: state machines that run on the client's event
 * loop, and the classes that hand work between that loop and application threads. Each says which.
 */
@NullMarked
package io.tandemlog.client;

import org.jspecify.annotations.NullMarked;
