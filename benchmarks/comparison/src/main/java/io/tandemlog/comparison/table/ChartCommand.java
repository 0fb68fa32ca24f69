package io.tandemlog.comparison.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Draws one point per run, and for each system a line through its median at each rate. */
@Command(
    name = "chart",
    description = "Print an SVG chart of latency against rate. It needs gnuplot.")
public final class ChartCommand implements Callable<Integer> {
  private static final String SETTINGS =
      """
      set terminal svg size 760,440 font 'sans-serif,13' background 'white' noenhanced
      set xlabel 'Exchanges offered per second, in thousands'
      set ylabel 'Delivery p99 of the worst 5 s window, ms'
      set xrange [0:*]
      set yrange [10:*]
      set logscale y
      set ytics (10, 20, 50, 100, 200, 500, 1000, 2000, 5000, 10000, 30000)
      set grid linecolor '#cccccc'
      set key top left Left reverse opaque
      set offsets 0, 5, 0, 0
      """;
  private static final List<String> COLORS =
      List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#000000");

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "The output of 'compare table'.")
  private List<Path> tableFiles = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Map<String, Map<Long, List<Double>>> latenciesByLabel = new LinkedHashMap<>();
    for (Path file : tableFiles) {
      for (String line : Files.readAllLines(file)) {
        List<String> cells = Row.parseLine(line).cells();
        if (cells.size() == Row.HEADER.cells().size()
            && cells.get(Row.WORST_P99_INDEX).matches("[0-9.]+")) {
          latenciesByLabel
              .computeIfAbsent(cells.get(Row.LABEL_INDEX), _ -> new TreeMap<>())
              .computeIfAbsent(
                  Math.round(Double.parseDouble(cells.get(Row.OFFERED_RATE_INDEX)) / 1000),
                  _ -> new ArrayList<>())
              .add(Double.parseDouble(cells.get(Row.WORST_P99_INDEX)));
        }
      }
    }
    if (latenciesByLabel.isEmpty()) {
      throw new IllegalArgumentException(tableFiles + " contain no row with a latency");
    }
    Process gnuplot =
        new ProcessBuilder("gnuplot")
            .redirectOutput(ProcessBuilder.Redirect.INHERIT)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try (OutputStream input = gnuplot.getOutputStream()) {
      input.write(createScript(latenciesByLabel).getBytes(UTF_8));
    }
    return gnuplot.waitFor();
  }

  private static String createScript(Map<String, Map<Long, List<Double>>> latenciesByLabel) {
    StringBuilder plot =
        new StringBuilder("plot 50 dashtype 2 linecolor '#555555' title '50 ms limit'");
    StringBuilder data = new StringBuilder();
    int index = 0;
    for (Map.Entry<String, Map<Long, List<Double>>> series : latenciesByLabel.entrySet()) {
      String color = COLORS.get(index++ % COLORS.size());
      plot.append(
          String.format(
              ", '-' with lines linewidth 2 linecolor '%s' title '%s', '-' with points pointtype 7 pointsize 0.5 linecolor '%s' notitle",
              color, series.getKey().replace("'", "''").replace('_', ' '), color));
      series
          .getValue()
          .forEach(
              (rate, latencies) ->
                  data.append(
                      rate
                          + " "
                          + latencies.stream().sorted().toList().get(latencies.size() / 2)
                          + "\n"));
      data.append("e\n");
      series
          .getValue()
          .forEach(
              (rate, latencies) ->
                  latencies.forEach(latency -> data.append(rate + " " + latency + "\n")));
      data.append("e\n");
    }
    return SETTINGS + plot + "\n" + data;
  }
}
