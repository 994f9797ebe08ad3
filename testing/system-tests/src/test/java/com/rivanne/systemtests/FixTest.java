package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.rivanne.client.ClientCredential;
import com.rivanne.configuration.Address;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import quickfix.Application;
import quickfix.ApplicationAdapter;
import quickfix.DefaultMessageFactory;
import quickfix.FieldNotFound;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;
import quickfix.field.ExecID;
import quickfix.field.LastQty;
import quickfix.field.MsgType;
import quickfix.field.TransactTime;

/**
 * Two FIX engines and {@code book}, over TLS on a cluster from {@code up}, with a gateway killed.
 */
class FixTest extends UpFixture {
  private static final String TRUST_STORE_PASSWORD = "changeit";

  private final List<Message> reports = new CopyOnWriteArrayList<>();

  @Test
  void shouldTradeThroughGatewayFailure() throws Exception {
    commands.runInProcess("up --shards 2 --firms 10 --gateways 2").assertSuccess();
    commands.runInProcess("credential acme --firms 7").assertSuccess();
    Path file = commands.clusterDirectory().resolve("credentials/acme.properties");
    ClientCredential credential = ClientCredential.load(file);
    List<Address> addresses = PhiladelphiaClient.readFixAddresses(file);
    List<String> copiedIds = new ArrayList<>();
    SocketInitiator initiator = startInitiator(credential, addresses);
    Session session = initiator.getManagedSessions().getFirst();
    Polling.waitUntil("the initiator logs on", session::isLoggedOn);

    try (var dropCopy =
        new PhiladelphiaClient(
            addresses.getLast(),
            credential,
            "ACME",
            "RIVANNE-DROPCOPY",
            copy -> copiedIds.add(copy.valueOf(ExecID.FIELD).toString()))) {
      Instant start = Instant.now().truncatedTo(ChronoUnit.MILLIS);
      session.send(createOrder());
      Polling.waitUntil("the order is accepted", () -> !reports.isEmpty());
      assertThat(parseTransactTime(reports.getFirst())).isBetween(start, Instant.now());
      stopGateway("gateway-1", ProcessHandle::destroyForcibly);
      commands
          .runInProcess(
              "order submit --firm 2 --client-order-id s --instrument RV0001 --side sell --price 9 --quantity 40")
          .assertSuccess();
      Polling.waitUntil("the fill arrives", () -> reports.getLast().isSetField(LastQty.FIELD));
      Instant fillTime = Instant.parse(commands.readFills().getFirst().getText("time"));
      assertThat(parseTransactTime(reports.getLast()))
          .isEqualTo(fillTime.truncatedTo(ChronoUnit.MILLIS));
      while (copiedIds.size() < 2) {
        dropCopy.receiveMessages();
      }
      assertThat(commands.runInProcess("book --format csv").assertSuccess().getLines())
          .containsExactly(
              "instrument,event,sequence,side,price,quantity", "RV0001,level,2,buy,10.2500,60");
      stopGateway("gateway-2", ProcessHandle::destroy);
      assertThatThrownBy(() -> receiveUntilClosed(dropCopy))
          .hasMessageContaining("gateway is stopping");
      assertThat(commands.clusterDirectory().resolve("nodes/gateway-2/node.log"))
          .content()
          .contains("\"event\":\"fix_logon\",\"sender\":\"ACME\"", "\"credential\":\"acme\"");
    } finally {
      initiator.stop(true);
    }

    assertThat(reports.getLast().toString().split("\u0001", -1))
        .contains("11=A-1", "150=F", "32=40", "14=40", "151=60", "6=10.25");
    assertThat(
            reports.stream()
                .map(report -> report.getOptionalString(ExecID.FIELD).orElseThrow())
                .distinct())
        .containsExactlyElementsOf(copiedIds);
  }

  private static Instant parseTransactTime(Message report) throws FieldNotFound {
    assertThat(report.getString(TransactTime.FIELD)).matches("\\d{8}-[\\d:]{8}\\.\\d{3}");
    return report.getUtcTimeStamp(TransactTime.FIELD).toInstant(ZoneOffset.UTC);
  }

  private static void receiveUntilClosed(PhiladelphiaClient client) throws IOException {
    while (true) {
      client.receiveMessages();
    }
  }

  private void stopGateway(String name, Consumer<ProcessHandle> signal) {
    for (JsonNode node : commands.runInProcess("status --format json").parseJson().get("nodes")) {
      if (node.get("name").asText().equals(name)) {
        ProcessHandle process = ProcessHandle.of(node.get("pid").longValue()).orElseThrow();
        signal.accept(process);
        process.onExit().join();
        return;
      }
    }
    throw new AssertionError("no node is named " + name);
  }

  private static Message createOrder() {
    Message order = new Message();
    order.getHeader().setString(MsgType.FIELD, MsgType.ORDER_SINGLE);
    Map.of(
            11,
            "A-1",
            55,
            "RV0001",
            54,
            "1",
            40,
            "2",
            44,
            "10.25",
            38,
            "100",
            60,
            "20270101-00:00:00")
        .forEach(order::setString);
    return order;
  }

  /** Uses the settings that docs/firms/fix.md gives. */
  private SocketInitiator startInitiator(ClientCredential credential, List<Address> addresses)
      throws Exception {
    Path trustStore = directory.resolve("rivanne.p12");
    try (OutputStream stream = Files.newOutputStream(trustStore)) {
      PhiladelphiaClient.createTrustStore(credential)
          .store(stream, TRUST_STORE_PASSWORD.toCharArray());
    }
    String text =
        Files.readString(Path.of("../../docs/firms/fix.md"))
            .split("```(ini)?\n", -1)[2]
            .replace("TOKEN", credential.token())
            .replace("rivanne.p12", trustStore.toString())
            .replace("FIRST_PORT", Integer.toString(addresses.getFirst().port()))
            .replace("SECOND_PORT", Integer.toString(addresses.getLast().port()));
    var settings =
        new SessionSettings(new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)));
    Application application =
        new ApplicationAdapter() {
          @Override
          public void fromApp(Message message, SessionID id) {
            reports.add(message);
          }
        };
    var initiator =
        new SocketInitiator(
            application, new MemoryStoreFactory(), settings, null, new DefaultMessageFactory());
    initiator.start();
    return initiator;
  }
}
