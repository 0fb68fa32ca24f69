/** The format of the objects that hold streams, records, keys and manifests. */
@NullMarked
package io.tandemlog.archive.format;

import org.jspecify.annotations.NullMarked;
