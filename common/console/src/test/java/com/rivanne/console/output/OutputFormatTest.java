package com.rivanne.console.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutputFormatTest {
  @Test
  void shouldAlignTableColumns() {
    assertThat(formatRows(OutputFormat.TABLE))
        .isEqualTo(
            """
            id     change
            007      1000
            =1+1    -0.25
            a,"b"
            """);
  }

  @Test
  void shouldQuoteAnOrderIdThatADoubleWouldRoundInJson() {
    StringWriter text = new StringWriter();
    try (RowWriter rows = OutputFormat.JSON.openRowWriter(new PrintWriter(text), "order_id")) {
      rows.writeRow(1024L);
      rows.writeRow((1L << 53) + 1);
    }

    OutputFormat.JSON.printRecord(new PrintWriter(text), Map.of("order_id", (1L << 53) + 3));

    assertThat(text.toString()).contains(" 1024", "\"9007199254740993\"", "\"9007199254740995\"");
  }

  @Test
  void shouldEscapeOnlyFormulasInCsv() {
    assertThat(formatRows(OutputFormat.CSV))
        .isEqualTo("id,change\n007,1000\n'=1+1,-0.25\n\"a,\"\"b\"\"\",\n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          =HYPERLINK(A1)      | '=HYPERLINK(A1)     | '=HYPERLINK(A1)
          +A1                 | '+A1                | '+A1
          -1+1                | '-1+1               | '-1+1
          @SUM(A1)            | '@SUM(A1)           | '@SUM(A1)
          ` =1`               | ' =1                | ' =1
          '=1                 | ''=1                | ''=1
          a;=1                | a;'=1               | a;'=1
          1;'=1               | 1;''=1              | '1;''=1
          'a                  | 'a                  | ''a
          -5                  | -5                  | '-5
          007                 | 007                 | '007
          9223372036854775807 | 9223372036854775807 | '9223372036854775807
          42                  | 42                  | 42
          A-1                 | A-1                 | A-1
          """)
  void shouldEscapeIdReversibly(String id, String expectedCsv, String expectedSpreadsheet) {
    assertThat(formatId(OutputFormat.CSV, id)).isEqualTo("id\n" + expectedCsv + "\n");
    assertThat(formatId(OutputFormat.SPREADSHEET, id))
        .isEqualTo("id\n" + expectedSpreadsheet + "\n");
    assertThat(formatId(OutputFormat.JSON, id)).contains('"' + id + '"');
    assertThat(CsvEscaping.unescapeFormulas(expectedCsv)).isEqualTo(id);
  }

  @Test
  void shouldEscapeAFormulaInAList() {
    assertThat(formatId(OutputFormat.CSV, List.of("=1", "b"))).isEqualTo("id\n'=1 b\n");
  }

  @Test
  void shouldMarkTextButNotNumbersForSpreadsheets() {
    assertThat(formatRows(OutputFormat.SPREADSHEET)).contains("\n'007,1000\n'=1+1,-0.25\n");
  }

  @Test
  void shouldMarkEverythingThatSpreadsheetsWouldAlter() {
    StringWriter text = new StringWriter();
    try (RowWriter rows = OutputFormat.SPREADSHEET.openRowWriter(new PrintWriter(text), "id")) {
      rows.writeRow("a;=1+1", "MAR-1", "True", new BigDecimal("123456789012.3456"), "market", true);
    }
    assertThat(text).hasToString("id\na;'=1+1,'MAR-1,'True,'123456789012.3456,market,true\n");
  }

  @Test
  void shouldWriteJsonArrayOfObjects() {
    assertThat(formatRows(OutputFormat.JSON))
        .isEqualTo(
            """
            [
              { "id": "007", "change": 1000 },
              { "id": "=1+1", "change": -0.25 },
              { "id": "a,\\"b\\"", "change": null }
            ]
            """);
  }

  @Test
  void shouldWriteEmptyJsonArrayWithoutRows() {
    StringWriter text = new StringWriter();
    OutputFormat.JSON.openRowWriter(new PrintWriter(text), "id").close();
    assertThat(text).hasToString("[]\n");
  }

  private static String formatId(OutputFormat format, Object id) {
    StringWriter text = new StringWriter();
    format.printRecord(new PrintWriter(text, true), Map.of("id", id));
    return text.toString();
  }

  private static String formatRows(OutputFormat format) {
    StringWriter text = new StringWriter();
    try (RowWriter rows = format.openRowWriter(new PrintWriter(text), "id", "change")) {
      rows.writeRow("007", new BigDecimal("1E+3"));
      rows.writeRow("=1+1", new BigDecimal("-0.25"));
      rows.writeRow("a,\"b\"", null);
    }
    return text.toString();
  }
}
