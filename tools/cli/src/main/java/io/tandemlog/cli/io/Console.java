package io.tandemlog.cli.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.server.kernel.security.Tokens;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A command's standard streams.
 *
 * @param output unbuffered
 * @param isProcessOutput whether {@code output} is file descriptor 1
 */
public record Console(
    InputStream input, OutputStream output, PrintWriter error, boolean isProcessOutput) {

  private static final Pattern TOKEN = Pattern.compile(Tokens.PREFIX + "[\\w-]{40,}");

  public static Console ofProcess() {
    // System.out would hide write errors.
    return new Console(
        new FileInputStream(FileDescriptor.in),
        new FileOutputStream(FileDescriptor.out),
        new PrintWriter(new FileOutputStream(FileDescriptor.err), true, UTF_8),
        true);
  }

  /** Prints progress or an error to standard error, and hides any token in it. */
  public void printNotice(String message) {
    error.println(
        "tandem: " + TerminalText.escapeMessage(TOKEN.matcher(message).replaceAll("(a token)")));
  }

  /** Prints one line of results, which must already be escaped. A closed pipe ends no command. */
  public void printResult(String line) {
    try (ResultWriter writer = new ResultWriter(this)) {
      writer.writeLine(line);
    } catch (OutputClosedException _) {
      // The command may have steps left, and its exit code may be its answer.
    }
  }

  /** Opens {@code file}, or returns standard input for "-". */
  public InputStream openInput(Path file) {
    if (file.toString().equals("-")) {
      return input;
    }
    try {
      return new FileInputStream(file.toFile());
    } catch (IOException e) {
      throw new BadInputException("cannot read " + describeFailure(e));
    }
  }

  /** Returns the message of {@code failure}, with the cause that the JDK puts only in its type. */
  public static String describeFailure(@Nullable IOException failure) {
    return switch (failure) {
      case null -> "I/O error";
      case NoSuchFileException e -> e.getFile() + " (No such file or directory)";
      case AccessDeniedException e -> e.getFile() + " (Permission denied)";
      case FileAlreadyExistsException e -> e.getFile() + " (File exists)";
      default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    };
  }
}
