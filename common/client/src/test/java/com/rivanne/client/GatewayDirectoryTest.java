package com.rivanne.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.GatewayList;
import com.rivanne.transport.Endpoint;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Gateways are named by their ports. */
class GatewayDirectoryTest {
  private final GatewayDirectory directory = new GatewayDirectory();
  private final Random random = new Random(1);

  @Test
  void shouldFollowOnlyLaterRevisions() {
    assertThat(applyList(List.of(2, 1), 4, 1, 2)).containsExactly(2, 1);
    assertThat(applyList(List.of(2, 1), 6, 2, 3)).containsExactlyInAnyOrder(2, 3);
    assertThat(applyList(List.of(2, 3), 5, 1, 2, 3)).containsExactly(2, 3);
  }

  @Test
  void shouldKeepAChosenSubsetButAddLaterGateways() {
    assertThat(applyList(List.of(1), 0, 1, 2)).containsExactly(1);
    assertThat(applyList(List.of(1), 1, 1, 2, 3)).containsExactlyInAnyOrder(1, 3);
  }

  @Test
  void shouldTakeAllGatewaysOnceOneOfASubsetIsRemoved() {
    assertThat(applyList(List.of(1, 2), 0, 1, 2, 3, 4)).containsExactly(1, 2);
    assertThat(applyList(List.of(1, 2), 1, 2, 3, 4)).containsExactlyInAnyOrder(2, 3, 4);
  }

  @Test
  void shouldCompleteAListThatNamesARemovedGateway() {
    assertThat(applyList(List.of(1, 2), 2, 2, 3)).containsExactlyInAnyOrder(1, 2, 3);
  }

  @Test
  void shouldIgnoreTheAddressesBehindAProxy() {
    assertThat(applyList(List.of(9), 0, 1, 2)).containsExactly(9);
    assertThat(applyList(List.of(9), 1, 1, 2, 3)).containsExactly(9);
  }

  @Test
  void shouldGiveAnAddedGatewayAnEqualShareOfTheSessions() {
    int preferringCount = 0;
    for (int count = 0; count < 3000; count++) {
      var sessionDirectory = new GatewayDirectory();
      var ports =
          sessionDirectory.applyList(createPorts(List.of(1, 2)), createList(0, 1, 2), random);
      ports = sessionDirectory.applyList(ports, createList(1, 1, 2, 3), random);
      preferringCount += ports.get(0).port() == 3 ? 1 : 0;
    }
    assertThat(preferringCount).isBetween(900, 1100);
  }

  private List<Integer> applyList(List<Integer> current, int revision, int... ports) {
    return directory.applyList(createPorts(current), createList(revision, ports), random).stream()
        .map(Endpoint.ClientPort::port)
        .toList();
  }

  private static List<Endpoint.ClientPort> createPorts(List<Integer> ports) {
    return ports.stream().map(port -> new Endpoint.ClientPort("host", port)).toList();
  }

  private static GatewayList createList(int revision, int... ports) {
    return new GatewayList(
        revision,
        IntStream.of(ports).mapToObj(port -> new GatewayList.Address("host", port)).toList());
  }
}
