/** A cluster inside the JVM of an application's tests. */
@NullMarked
package io.tandemlog.testkit;

import org.jspecify.annotations.NullMarked;
