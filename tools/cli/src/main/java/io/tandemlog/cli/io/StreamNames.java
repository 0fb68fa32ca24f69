package io.tandemlog.cli.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.Names;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The streams of a command, from its arguments and from a file. */
public final class StreamNames {
  private static final int MAX_LINE_BYTES = 4096;

  @Parameters(paramLabel = "STREAM", description = "Stream names.")
  private List<String> arguments = List.of();

  @Option(
      names = "--streams-file",
      paramLabel = "FILE",
      description = "A file with one stream name per line, or - for standard input.")
  private @Nullable Path file;

  /** Returns {@code name}, or throws {@link BadInputException} if it is not a stream name. */
  public static String checkName(String name) {
    ErrorDetail error = Names.checkStreamName(name.getBytes(UTF_8));
    if (error != null) {
      throw new BadInputException(error.message());
    }
    return name;
  }

  public void checkAbsentWithPrefix() {
    if (!arguments.isEmpty() || file != null) {
      throw new BadInputException("--prefix cannot be combined with STREAM or --streams-file");
    }
  }

  /** Returns the distinct names in order. Only an empty file makes the list empty. */
  public List<String> readNames(Console console) throws IOException {
    if (arguments.isEmpty() && file == null) {
      throw new BadInputException("no stream is named; expected STREAM or --streams-file");
    }
    Set<String> names = new LinkedHashSet<>();
    arguments.forEach(name -> names.add(checkName(name)));
    if (file != null) {
      try (InputStream input = console.openInput(file)) {
        LineReader lines = new LineReader(input, MAX_LINE_BYTES);
        try {
          addLines(lines, names, console);
        } catch (BadInputException e) {
          throw new BadInputException(
              file + ", line " + lines.getLineNumber() + ": " + e.getMessage());
        }
      }
    }
    return List.copyOf(names);
  }

  private void addLines(LineReader lines, Set<String> names, Console console) throws IOException {
    long paddedNameCount = 0;
    long ambiguousLineNumber = 0;
    while (lines.readLine()) {
      String problem = lines.findProblem();
      if (problem != null) {
        throw new BadInputException(problem);
      }
      String line = new String(lines.getBuffer(), lines.getOffset(), lines.getLength(), UTF_8);
      String name = line.strip();
      if (name.contains("\r")) {
        throw new BadInputException(
            "the line contains a carriage return; expected LF or CRLF after each name");
      }
      paddedNameCount += name.length() < line.length() ? 1 : 0;
      if (ambiguousLineNumber == 0 && StreamNameLines.isAmbiguous(name)) {
        ambiguousLineNumber = lines.getLineNumber();
      }
      names.add(checkName(StreamNameLines.parseName(name)));
      if (names.size() > Limits.MAX_FOLLOWS_PER_CONNECTION) {
        throw new BadInputException(
            "the stream count exceeds the limit of " + Limits.MAX_FOLLOWS_PER_CONNECTION);
      }
    }
    if (ambiguousLineNumber > 0) {
      console.printNotice(
          file
              + ", line "
              + ambiguousLineNumber
              + ": quotation marks or invisible characters are taken as part of the name");
    }
    if (paddedNameCount > 0) {
      console.printNotice(file + ": ignored the whitespace around " + paddedNameCount + " names");
    }
  }
}
