/** The commands that administer a cluster. */
@NullMarked
package io.tandemlog.cli.admin;

import org.jspecify.annotations.NullMarked;
