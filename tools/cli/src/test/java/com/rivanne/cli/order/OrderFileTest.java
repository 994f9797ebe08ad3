package com.rivanne.cli.order;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.client.MassCancel;
import com.rivanne.client.Request;
import com.rivanne.console.InputException;
import com.rivanne.console.input.IgnoredColumns;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.Side;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class OrderFileTest {
  private static final String HEADER =
      "firm,client_order_id,action,instrument,side,type,time_in_force,price,quantity,"
          + "original_client_order_id,post_only\n";
  private static final String ROWS =
      """
      1,007,new,AAA,buy,limit,day,12.5,1500,,true
      2,8,new,AAA,sell,market,ioc,,10,,false
      1,9,replace,AAA,buy,limit,day,12.125,20,007,true
      1,10,cancel,AAA,,,,,,9,
      """;
  private static final String CLEAN_TEXT = HEADER + ROWS;
  private static final Request ORDER =
      Request.createLimitOrder(1, "007", "AAA", Side.BUY, new BigDecimal("12.5"), 1500)
          .withPostOnly(true);
  private static final Request REPLACE = ORDER.toReplace("9", new BigDecimal("12.125"), 20);
  private static final List<Request> EXPECTED_REQUESTS =
      List.of(
          ORDER,
          Request.createMarketOrder(2, "8", "AAA", Side.SELL, 10),
          REPLACE,
          REPLACE.toCancel("10"));

  @TempDir Path directory;

  static List<String> listEquivalentTexts() {
    return List.of(
        CLEAN_TEXT,
        CLEAN_TEXT.strip(),
        CLEAN_TEXT.replace("post_only", "post_only,stop_price"),
        "," + HEADER + ROWS.replaceAll("(?m)^", "0,"),
        "\uFEFF" + CLEAN_TEXT.replace("\n", "\r\n"),
        CLEAN_TEXT.replace('\n', '\r'),
        CLEAN_TEXT.replace(',', '\t'),
        CLEAN_TEXT.replace(",", " , "),
        CLEAN_TEXT.replace(',', ';').replace('.', ',').replace("1500", "1.500"),
        CLEAN_TEXT.replace("1500", "\"1,500\""),
        CLEAN_TEXT.replace("1500", "1500.00"),
        CLEAN_TEXT.replaceAll("[^,\n]+", "\"$0\""),
        CLEAN_TEXT.replace("\n", "\n\n,,,\n"),
        CLEAN_TEXT.replace("\n", ",,\n"),
        CLEAN_TEXT
            .replace("buy", "Buy")
            .replace("true", "TRUE")
            .replace("client_order_id", "Client Order ID"),
        CLEAN_TEXT.replace("cancel,AAA,,,,,,", "cancel,AAA,sell,stop,gtc,n/a,n/a,"),
        "sep=,\nOrders of \"Monday\"; draft\n\n" + CLEAN_TEXT + HEADER);
  }

  @ParameterizedTest
  @MethodSource("listEquivalentTexts")
  void shouldReadAFileAsPeopleSaveIt(String text) throws IOException {
    assertThat(readText(text)).isEqualTo(EXPECTED_REQUESTS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16", "x-UTF-16LE-BOM", "windows-1252"})
  void shouldReadOtherEncodings(String charsetName) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("orders.csv"),
            "Aufträge\n" + CLEAN_TEXT,
            Charset.forName(charsetName));

    assertThat(readFile(file)).isEqualTo(EXPECTED_REQUESTS);
  }

  @Test
  void shouldReadACompressedFileOnlyIfItIsComplete() throws IOException {
    Path file = directory.resolve("orders.csv.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(CLEAN_TEXT.getBytes(UTF_8));
    }
    assertThat(readFile(file)).isEqualTo(EXPECTED_REQUESTS);

    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 4));
    assertThatThrownBy(() -> readFile(file)).isInstanceOf(InputException.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          x,1,new,AAA,buy,limit,day,1,1,,          | column 1 (firm): 'x' is not a number
          1,,new,AAA,buy,limit,day,1,1,,           | column 2 (client_order_id): a value is required
          1,é,new,AAA,buy,limit,day,1,1,,          | column 2 (client_order_id): 'é' is not 1 to 40
          1,"1,new,AAA,buy,limit,day,1,1,,         | column 2 (client_order_id): Missing closing quote
          1,1,new,AAA,hold,limit,day,1,1,,         | column 5 (side): 'hold' is not one of [buy, sell]
          1,1,new,AAA,buy,limit,day,,1,,           | column 8 (price): a value is required
          1,1,new,AAA,buy,limit,day,"1,250",1,,    | column 8 (price): '1,250' is ambiguous
          1,1,new,AAA,buy,limit,day,1,1.000,,      | column 9 (quantity): '1.000' is ambiguous
          1,1,new,AAA,buy,limit,day,1.5,"2,5",,    | column 9 (quantity): '2,5' and the earlier '1.5'
          1,1,new,AAA,buy,limit,day,1,1.53E+11,,   | column 9 (quantity): '1.53E+11' may have been rounded
          1,1,new,AAA,buy,limit,day,1              | column 9 (quantity): a value is required
          1,1,new,AAA,buy,limit,day,12,5,100,,     | column 10 (original_client_order_id): '100' is not allowed
          1,1,cancel,AAA,buy,,,,,,                 | column 10 (original_client_order_id): a value
          1,1,new,AAA,buy,limit,day,1,1,,maybe     | column 11 (post_only): 'maybe' is not true
          1,1,new,AAA,buy,limit,day,1,1,,,extra    | column 12: 'extra' is beyond
          """)
  void shouldNameTheLineAndColumnOfAFault(String row, String expectedMessage) {
    assertThatThrownBy(() -> readText("Title\n" + HEADER + "\n" + row + "\n"))
        .isInstanceOf(InputException.class)
        .hasMessageContaining("orders.csv: line 4, " + expectedMessage);
  }

  @Test
  void shouldRefuseAFaultyHeader() {
    assertThatThrownBy(() -> readText("")).hasMessageContaining("expected a header row");
    assertThatThrownBy(() -> readText(CLEAN_TEXT.replace("quantity", "size")))
        .hasMessageEndingWith("has the columns quantity");
    assertThatThrownBy(() -> readText(CLEAN_TEXT.replace("post_only", "Price")))
        .hasMessageContaining("line 1, column 11 (Price)");
  }

  @Test
  void shouldRefuseAValueInAnUnknownColumnUnlessItIsIgnored() throws IOException {
    String text =
        HEADER.replace("\n", ",Stop Price,\n") + ROWS.replace(",false\n", ",false,11.5,note\n");

    assertThatThrownBy(() -> readText(text))
        .isInstanceOf(InputException.class)
        .hasMessageContaining("line 3, column 12 (Stop Price): '11.5' is in an unknown column")
        .hasMessageEndingWith("--ignore-column Stop_Price,13");
    assertThatThrownBy(() -> readText(text, "stop_price")).hasMessageContaining("column 13");
    assertThatThrownBy(() -> readText(text, "post_only"))
        .hasMessageContaining("applies only to unknown columns");
    assertThat(readText(text, "stop_price", "13")).isEqualTo(EXPECTED_REQUESTS);
  }

  @Test
  void shouldRefuseOversizedRows() {
    assertThatThrownBy(() -> readText(HEADER + "1".repeat(1_000_000)))
        .hasMessageContaining("exceeds the maximum");
    assertThatThrownBy(() -> readText(HEADER + ",".repeat(1_000_000)))
        .hasMessageContaining("more than 1024 cells");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "-5", "1.5", "1000000000001", "99999999999999999999999"})
  void shouldLeaveAQuantityOutsideTheLimitsForTheVenueToReject(String quantity) throws IOException {
    List<Request> requests = readText(HEADER + "1,1,new,AAA,buy,limit,day,1," + quantity + "\n");

    assertThat(Limits.isValidQuantity(requests.getFirst().quantity())).isFalse();
  }

  @Test
  void shouldKeepAQuotedIdExactly() throws IOException {
    List<Request> requests = readText(HEADER + "1,\" =a,\"\"b \",new,AAA,buy,limit,day,1,1\n");

    assertThat(requests.getFirst().clientOrderId()).isEqualTo(" =a,\"b ");
  }

  @Test
  void shouldReadMassCancelsAndRefuseAPriceFilter() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("cancels.csv"),
            HEADER + "1,a,mass_cancel\n1,b,Mass Cancel,AAA,SELL\n");
    List<MassCancel> cancels = new ArrayList<>();

    OrderFile.open(file, IgnoredColumns.NONE).readRequests(_ -> {}, cancels::add);

    assertThat(cancels)
        .containsExactly(MassCancel.forFirm(1, "a"), new MassCancel(1, "b", "AAA", Side.SELL));
    assertThatThrownBy(() -> readText(HEADER + "1,a,mass_cancel,AAA,buy,,,9.5\n"))
        .hasMessageContaining("is not allowed in a mass cancel");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,1,new,AAA,sell,limit,day,1.250,1.000,,\n",
        "1,1,new,AAA,sell,market,ioc,,\"1,000\",,\n1,2,new,AAA,sell,limit,day,\"1,250\",5,,\n"
      })
  void shouldNotTakeAnAmbiguousNumberAsEvidenceOfTheNotation(String rows) {
    assertThatThrownBy(() -> readText(HEADER + rows)).hasMessageContaining("is ambiguous");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,a,new,AAA,buy,limit,day,9.5,10", "2,M,mass_cancel,"})
  void shouldRefuseATruncatedLastRow(String row) {
    assertThatThrownBy(() -> readText(CLEAN_TEXT + row))
        .hasMessageContaining("line 6")
        .hasMessageContaining("may be truncated");
  }

  @Test
  void shouldRefuseAFileThatIsTruncatedInItsLastCell() {
    String text =
        HEADER.replace("quantity,", "").replace("post_only", "quantity")
            + "1,a,new,AAA,buy,limit,day,9.5,,1000\n";

    assertThatThrownBy(() -> readText(text.substring(0, text.length() - 3)))
        .hasMessageContaining("may be truncated");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "12,ab,new,AAA,sell,limit,ioc,12.55,100,,true,cancel_both",
        "12,ab,new,AAA,sell,market,fok,,100,,false,none",
        "12,ab,replace,AAA,sell,limit,day,12.55,100,cd,true,cancel_both",
        "12,ab,cancel,AAA,,,,,,cd,,",
        "12,ab,mass_cancel,AAA,sell,,,,,,,"
      })
  void shouldNeverReadACutRowAsAnotherRequest(String row) throws IOException {
    List<String> names = Arrays.asList((HEADER.strip() + ",self_trade_prevention").split(",", -1));
    List<String> cells = Arrays.asList(row.split(",", -1));

    for (int lastIndex = 0; lastIndex < names.size(); lastIndex++) {
      Collections.rotate(names, 1);
      Collections.rotate(cells, 1);
      String header = String.join(",", names) + "\n";
      String line = String.join(",", cells);
      List<Object> expected = readAllRequests(header + line + "\n");
      assertThat(expected).hasSize(1);
      for (int length = 1; length <= line.length(); length++) {
        String text = header + line.substring(0, length);
        assertThat(readAllRequests(text)).as(text).isSubsetOf(expected);
      }
    }
  }

  /** Returns no request if the file is refused. */
  private List<Object> readAllRequests(String text) throws IOException {
    Path file = Files.writeString(directory.resolve("orders.csv"), text);
    List<Object> requests = new ArrayList<>();
    try {
      OrderFile.open(file, IgnoredColumns.NONE).readRequests(requests::add, requests::add);
      return requests;
    } catch (InputException _) {
      return List.of();
    }
  }

  @Test
  void shouldRefuseAGzipFileWithADamagedSecondMember() throws IOException {
    var member = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(member)) {
      output.write(CLEAN_TEXT.getBytes(StandardCharsets.UTF_8));
    }
    byte[] bytes = member.toByteArray();
    Path file = Files.write(directory.resolve("members.csv.gz"), bytes);
    Files.write(file, bytes, StandardOpenOption.APPEND);
    assertThat(readFile(file)).hasSize(2 * EXPECTED_REQUESTS.size());

    bytes[0] ^= 1;
    Files.write(file, bytes, StandardOpenOption.APPEND);
    assertThatThrownBy(() -> readFile(file)).hasMessageContaining("cannot be read");
  }

  private List<Request> readText(String text, String... ignoredColumns) throws IOException {
    return readFile(Files.writeString(directory.resolve("orders.csv"), text), ignoredColumns);
  }

  private static List<Request> readFile(Path file, String... ignoredColumns) throws IOException {
    List<Request> requests = new ArrayList<>();
    OrderFile.open(file, IgnoredColumns.of(List.of(ignoredColumns)))
        .readRequests(requests::add, _ -> {});
    return requests;
  }
}
