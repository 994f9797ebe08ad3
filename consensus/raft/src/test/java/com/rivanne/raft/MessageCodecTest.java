package com.rivanne.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.raft.Message.Attestation;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MessageCodecTest {
  static Stream<Message> createMessages() {
    Membership membership =
        new Membership(19, 20, List.of(3, 200), List.of(1), new Placement(21, List.of(1, 3)), 3);
    var boots =
        new BootVector(
            List.of(
                new BootVector.NodeBoots(0, Long.MAX_VALUE, 0),
                new BootVector.NodeBoots(200, 8, 7)));
    var attestation =
        new Attestation(Trust.DAMAGED, true, membership, boots, new LogEnd(Long.MAX_VALUE, 31));
    List<Entry> entries =
        List.of(
            new Entry(2, EntryType.NO_OP, new byte[0]),
            new Entry(300, EntryType.COMMAND, new byte[] {1, -1}));
    return Stream.of(
            new Message.Append(1L << 40, 2, 3, entries),
            new Message.AppendAccepted(4),
            new Message.AppendRejected(5, 6, 7),
            new Message.CommitNotice(8),
            new Message.SnapshotNotice(9, 10),
            new Message.Heartbeat(11, 12, 13, membership, boots),
            new Message.HeartbeatResponse(14, 22, true, 3, boots),
            new Message.TimeoutNow(),
            new Message.Resignation(),
            new Message.TermNotice(),
            new Message.OrphanedEntries(new LogEnd(32, 2), entries),
            new Message.VoteRequest(true, 15, 16, membership, boots),
            new Message.Vote(false, attestation),
            new Message.Handshake(
                true,
                new Message.ProcessClaim(17, 23, Long.MAX_VALUE),
                new Message.ProcessClaim(-5, 17, 29),
                attestation))
        .map(body -> new Message(Long.MAX_VALUE, 18, 300, body));
  }

  @ParameterizedTest
  @MethodSource("createMessages")
  void shouldDecodeWhatItEncoded(Message message) {
    ByteReader reader = new ByteReader(encodeMessage(message));

    assertThat(MessageCodec.readMessage(reader).copy())
        .usingRecursiveComparison()
        .isEqualTo(message);
    assertThat(reader.hasRemaining()).isFalse();
    assertThat(MessageCodec.readMessage(reader.wrap(reader.getArray())).body())
        .hasSameClassAs(message.body());
  }

  @ParameterizedTest
  @MethodSource("createMessages")
  void shouldRefuseEveryTruncation(Message message) {
    byte[] bytes = encodeMessage(message);
    for (int length = 0; length < bytes.length; length++) {
      ByteReader reader = new ByteReader(bytes, 0, length);
      assertThatThrownBy(() -> MessageCodec.readMessage(reader))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  private static byte[] encodeMessage(Message message) {
    ByteWriter writer = new ByteWriter();
    MessageCodec.writeMessage(message, writer);
    return writer.toByteArray();
  }
}
