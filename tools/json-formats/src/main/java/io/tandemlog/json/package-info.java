/** The JSON formats that the command line and the HTTP interface share. */
@NullMarked
package io.tandemlog.json;

import org.jspecify.annotations.NullMarked;
