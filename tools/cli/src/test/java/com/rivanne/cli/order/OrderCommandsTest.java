package com.rivanne.cli.order;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cli.CommandResult;
import com.rivanne.configuration.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The behaviour of {@code order} and {@code replay} that needs no running node. */
class OrderCommandsTest {
  private static final String ORDERS =
      """
      firm,client_order_id,action,instrument,side,type,time_in_force,price,quantity,\
      original_client_order_id
      1,A,new,RV0001,buy,limit,day,9.5,100,
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "submit --firm=1 --client-order-id=A --instrument=S --side=buy --quantity=1, needs --price",
    "cancel --firm=1 --client-order-id=A --instrument=S, --original-client-order-id",
    "query --firm=1 --client-order-id=é, printable ASCII",
    "query --client-order-id=A, pass either",
    "query --firm=1 --client-order-id=A --order-id=5, pass either",
    "query --order-id=5 --timeout=0, seconds above 0",
  })
  void shouldRefuseBadUsage(String arguments, String expectedMessage) {
    runCommand(("order " + arguments).split(" ")).assertBadInput(expectedMessage);
  }

  @Test
  void shouldRefuseAMalformedLastRowBeforeConnecting() throws IOException {
    Path file = Files.writeString(directory.resolve("orders.csv"), ORDERS + "1,B,amend\n");

    CommandResult result = runCommand("replay", file.toString());

    result.assertBadInput("line 3, column 3 (action)");
    assertThat(result.output()).isEmpty();
  }

  @Test
  void shouldPrintEveryRowAsUnavailableWhileTheClusterIsDown() throws IOException {
    Path file = Files.writeString(directory.resolve("orders.csv"), ORDERS);
    runCommand("init", "--shards=1").assertSuccess();

    CommandResult result = runCommand("replay", file.toString(), "--timeout=0.1");

    result.assertFailure("no gateway is reachable");
    assertThat(result.output().lines())
        .containsExactly(
            "firm,client_order_id,instrument,result,reason,order_id",
            "1,A,RV0001,unavailable,no_gateway,");
  }

  private CommandResult runCommand(String... arguments) {
    return CommandResult.runCommand(new ClusterDirectory(directory.resolve("cluster")), arguments);
  }
}
