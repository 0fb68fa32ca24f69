package io.tandemlog.cli.io;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Formats rows as aligned columns, and escapes every cell. */
public final class Table {
  private final List<List<String>> rows = new ArrayList<>();

  public Table(String... headings) {
    rows.add(List.of(headings));
  }

  public void addRow(Object... cells) {
    rows.add(Arrays.stream(cells).map(cell -> TerminalText.escape(cell.toString())).toList());
  }

  public void writeTo(ResultWriter writer) {
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
    }
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        line.append(row.get(column)).repeat(' ', widths[column] - row.get(column).length() + 2);
      }
      writer.writeLine(line.toString().stripTrailing());
    }
  }
}
