package com.rivanne.node.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.control.AuctionCommand;
import com.rivanne.cluster.control.AuctionId;
import com.rivanne.cluster.control.ControlRequest;
import com.rivanne.cluster.control.ControlResponse;
import com.rivanne.cluster.control.InstrumentStatus;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.matching.ShardEntries;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TradingPhase;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Requester;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A read of the controls that is confirmed between two steps of an uncross. */
class UncrossReadTest extends MatchingRoleFixture implements ConnectionHandler {
  // Their fills take several steps.
  private static final int ORDER_COUNT = 1_200;

  private final List<ControlResponse> responses = new ArrayList<>();

  @BeforeEach
  void confirmReadDuringUncross() {
    addEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.LATEST));
    addCommand(new AuctionCommand.StartAuctions(List.of(0), AuctionType.REOPENING, 100));
    ByteWriter records = new ByteWriter();
    for (int id = 1; id <= ORDER_COUNT; id++) {
      RequestRecord record = new RequestRecord();
      record.getRequest().setFirm(1).setSide(Side.fromCode(id % 2)).setPrice(100).setQuantity(1);
      record.getRequest().getClientOrderId().setNumber(id);
      record.setStreamPosition(1, id, false).writeTo(records);
    }
    addEntry(ShardEntries.encodeRequests(records, 0, false));
    commitEntries();
    var endpoint = CLUSTER.getEndpoint(0, 0, ServiceId.CONTROL);
    runOnHost(gatewayHost, () -> gatewayHost.getEventLoop(0).connect(endpoint, this));
    addCommand(new AuctionCommand.EndAuctions(List.of(new AuctionId(0, 1))));
    runOnHost(
        matchingHost,
        () -> {
          replica.applyEntries(machine);
          replica.pendingReads.remove().onRead(true);
        });
    assertThat(replica.unappliedEntries).isNotEmpty();
  }

  @Test
  void shouldNotShowAPartlyUncrossedBook() {
    commitEntries();

    assertThat(responses).hasSize(1);
    assertThat(((ControlResponse.Outcome) responses.getFirst()).auctions().instruments())
        .map(InstrumentStatus::phase)
        .containsExactly(TradingPhase.TRADING);
  }

  @Test
  void shouldRefuseTheReadIfTheLeaderChanges() {
    changeLeadership(2, false);

    assertThat(responses).singleElement().isInstanceOf(ControlResponse.Refusal.class);
  }

  @Override
  public void onOpen(Connection connection) {
    new Requester(gatewayHost.getEventLoop(0), connection)
        .sendFrame(new ControlRequest(0, 0, null)::writeTo);
  }

  @Override
  public void onFrame(Connection connection, ByteReader frame) {
    responses.add(ControlResponse.readFrom(frame));
  }

  private void addCommand(AuctionCommand command) {
    addEntry(ShardEntries.encodeCommand(ShardEntries.ANY_REVISION, command));
  }

  private void addEntry(byte[] payload) {
    replica.unappliedEntries.add(new ScriptedReplica.Entry(replica.term, payload));
  }
}
