/** The system under test, behind the few operations that the load and the check need. */
@NullMarked
package io.tandemlog.bench.driver;

import org.jspecify.annotations.NullMarked;
