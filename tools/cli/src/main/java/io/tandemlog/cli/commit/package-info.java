/** The commands that write transactions. */
@NullMarked
package io.tandemlog.cli.commit;

import org.jspecify.annotations.NullMarked;
