package com.rivanne.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.FirmExposure;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.GatewayList;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.MarketEvent;
import com.rivanne.protocol.NetChange;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.ReferenceRejection;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.buffer.WireBuffer;
import com.rivanne.protocol.sbe.MarketDataDecoder;
import com.rivanne.protocol.sbe.MessageHeaderDecoder;
import com.rivanne.protocol.sbe.MessageHeaderEncoder;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MessageCodecTest {
  private static final GatewayList GATEWAYS =
      new GatewayList(
          3,
          List.of(
              new GatewayList.Address("[::1]", 65_535), new GatewayList.Address("a.invalid", 1)));
  private static final Query CREDIT_QUERY = Query.forCredit(7).withQueryId(3);
  private static final QueryResult CREDIT_USAGE =
      QueryResult.ofExposure(3, new FirmExposure(9, -4, 6, 0, 8));
  private static final SessionError ERROR =
      new SessionError(SessionError.Code.TIMEOUT, "no heartbeat");
  private static final Presence PRESENCE = new Presence(Presence.State.ABSENT, 60_000);
  private static final SwapCheckpoint SWAP = new SwapCheckpoint("name", 3, new byte[] {1, 2});
  private static final Checkpoint CHECKPOINT = new Checkpoint("name", 4, true, new byte[] {1, 2});
  private static final ReferenceData REFERENCE_DATA =
      new ReferenceData(2, List.of(new Instrument(0, "AAA", 100, 1), new Instrument(1, "B", 1, 0)));
  private static final LogonAccepted LOGON_ACCEPTED =
      new LogonAccepted(3, FirmSet.of(1, 2, 9), REFERENCE_DATA);

  private final MessageEncoder encoder = new MessageEncoder();
  private final MessageDecoder decoder = new MessageDecoder();

  private record Sample(Object content, Consumer<ByteWriter> encoding) {
    byte[] getFrame() {
      ByteWriter writer = new ByteWriter(1);
      encoding.accept(writer);
      return writer.toByteArray();
    }
  }

  @ParameterizedTest
  @EnumSource(MessageType.class)
  void shouldDecodeWhatItEncodes(MessageType type) {
    Sample sample = createSample(type);

    assertThat(decoder.wrap(new ByteReader(sample.getFrame()))).isEqualTo(type);
    assertThat(decodeFrame(sample.getFrame()))
        .usingRecursiveComparison()
        .isEqualTo(sample.content());
  }

  @ParameterizedTest
  @EnumSource(MessageType.class)
  void shouldRefuseEveryTruncation(MessageType type) {
    byte[] frame = createSample(type).getFrame();

    for (int length = 0; length < frame.length; length++) {
      byte[] truncated = Arrays.copyOf(frame, length);
      assertThatThrownBy(() -> decodeFrame(truncated)).isInstanceOf(MalformedDataException.class);
    }
  }

  @ParameterizedTest
  @EnumSource(MessageType.class)
  void shouldThrowOnlyMalformedDataForCorruptFrames(MessageType type) {
    SplittableRandom random = new SplittableRandom(6);
    Sample sample = createSample(type);
    for (int trial = 0; trial < 1_000; trial++) {
      byte[] frame = sample.getFrame();
      frame[random.nextInt(frame.length)] = (byte) random.nextInt();
      frame[random.nextInt(frame.length)] = (byte) random.nextInt(-1, 2);

      Throwable failure = catchThrowable(() -> decodeFrame(frame));

      if (failure != null) {
        assertThat(failure).isInstanceOf(MalformedDataException.class);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(MessageType.class)
  void shouldAcceptTheBlockLengthOfVersionZeroAndNoShorterOne(MessageType type) {
    int blockLength = MinimumLengths.getBlockBytes(type, 0);
    ByteWriter shortened = new ByteWriter();
    byte[] frame = createSample(type).getFrame();
    int headerBytes = MessageHeaderDecoder.ENCODED_LENGTH;
    int blockEnd = headerBytes + new ByteReader(frame).readShort();
    shortened.writeBytes(frame, 0, headerBytes + blockLength);
    shortened.writeBytes(frame, blockEnd, frame.length - blockEnd);
    byte[] original = shortened.toByteArray();
    var header = new MessageHeaderEncoder().wrap(new WireBuffer(original), 0);
    header.blockLength(blockLength).version(0);

    assertThatCode(() -> decodeFrame(original)).doesNotThrowAnyException();
    if (blockLength > 0) {
      header.blockLength(blockLength - 1);
      assertThatThrownBy(() -> decodeFrame(original)).hasMessageContaining("blockLength");
    }
  }

  @Test
  void shouldOmitInstrumentsThatTheClientHasCached() {
    ByteWriter writer = new ByteWriter();
    encoder.writeLogonAccepted(writer, LOGON_ACCEPTED, REFERENCE_DATA.getDigest());

    decoder.wrap(new ByteReader(writer.toByteArray()));

    assertThat(writer.getLength())
        .isLessThan(createSample(MessageType.LOGON_ACCEPTED).getFrame().length);
    assertThat(decoder.readLogonAccepted(_ -> REFERENCE_DATA)).isEqualTo(LOGON_ACCEPTED);
  }

  @Test
  void shouldEncodeTheExampleOfTheProtocolPage() {
    OrderRequest request =
        new OrderRequest()
            .setFirm(7)
            .setInstrumentId(2)
            .setTradingDay(1)
            .setSide(Side.SELL)
            .setPrice(125_000)
            .setQuantity(100);
    request.getClientOrderId().setText("A-1");
    ByteWriter writer = new ByteWriter();

    encoder.writeRequest(writer, request, 1, false);

    assertThat(HexFormat.of().formatHex(writer.toByteArray()))
        .isEqualToIgnoringWhitespace(
            """
            3300 0500 5652 0200
            0100000000000000 0000000000000000 0000000000000000 48e8010000000000 6400000000000000
            07000000 02000040 0100 04 03412d31 00
            """);
  }

  @Test
  void shouldPackRequestsUpToTheLimitOfEachField() {
    long maxSequence = (1L << 48) - 1;
    OrderRequest request = createRequest().setInstrumentId(0xFFFF).setFirm(Integer.MAX_VALUE);
    request.setPrice((1L << 34) - 1).setQuantity((1L << 30) - 1).setTradingDay(0xFFFF);
    request.setSelfTradePrevention(SelfTradePrevention.CANCEL_RESTING);

    ByteWriter writer = new ByteWriter();
    writer.writeLong(PackedRequests.MESSAGE_HEADER);
    PackedRequests.writeRequest(writer, request, 0xFFFF, maxSequence, false);
    PackedRequests.writeRequest(writer, createRequest(), 3, 1, true);

    assertThat(PackedRequests.canPack(request, maxSequence)).isTrue();
    assertThat(decodeFrame(writer.toByteArray()))
        .usingRecursiveComparison()
        .isEqualTo(List.of(maxSequence, false, request));
    assertThat(decoder.hasNextRequest()).isTrue();
    assertThat(decoder.readRequest(request)).isEqualTo(1);
    assertThat(decoder.hasNextRequest()).isFalse();
    assertThat(PackedRequests.canPack(createRequest(), maxSequence + 1)).isFalse();
    assertThat(
            List.of(
                createRequest().setPrice(1L << 34),
                createRequest().setPrice(-1),
                createRequest().setQuantity(1L << 30),
                createRequest().setQuantity(-1),
                createRequest().setInstrumentId(ReferenceData.getWildcardId(0))))
        .noneMatch(each -> PackedRequests.canPack(each, 1));
  }

  @Test
  void shouldTellAPackedResultFromAPackedReport() {
    ByteWriter writer = new ByteWriter();
    PackedResults.writeResult(writer, 0xFFFF, (1L << 48) - 1, Reason.TIMEOUT, -2, 0xFFFE);
    PackedReport.writeReport(writer, createReport());
    ByteReader reader = new ByteReader(writer.toByteArray());
    List<Object> fields = new ArrayList<>();

    assertThat(PackedResults.isResultNext(reader)).isTrue();
    PackedResults.readResult(
        reader,
        (shard, sequence, reason, orderId, day) ->
            fields.addAll(List.of(shard, sequence, reason, orderId, day)));

    assertThat(fields).containsExactly(0xFFFF, (1L << 48) - 1, Reason.TIMEOUT, -2L, 0xFFFE);
    assertThat(PackedResults.isResultNext(reader)).isFalse();
    assertThat(PackedResults.canPack(1L << 48)).isFalse();
  }

  @Test
  void shouldStripTheTimeFromAPackedReportForVersionZero() {
    ExecutionReport report = createReport();
    report.getClientOrderId().setText("ab");
    ByteWriter timed = new ByteWriter();
    PackedReport.writeReport(timed, report);
    PackedReport view = new PackedReport().readFrom(new ByteReader(timed.toByteArray()));
    ByteWriter untimed = new ByteWriter();

    view.writeWithoutTime(untimed);

    assertThat(view.unpackReport()).hasToString(report.toString());
    assertThat(HexFormat.of().formatHex(untimed.toByteArray()))
        .isEqualTo(
            "15%02x040003000000000000".formatted(report.getAttributes()) + "01020506070809006162");
    assertThat(view.readFrom(new ByteReader(untimed.toByteArray())).unpackReport())
        .hasToString(report.setTimeUs(0).toString());
  }

  @Test
  void shouldLayOutMarketEventsAsSchemaDoes() {
    ByteWriter frame = new ByteWriter();
    writeMarketData(frame);

    var generated =
        new MarketDataDecoder()
            .wrapAndApplyHeader(new WireBuffer(frame.toByteArray()), 0, new MessageHeaderDecoder());
    var event = generated.events().next();

    assertThat(List.of(event.sequence(), event.price(), event.quantity(), event.time()))
        .containsExactly(5L, 6L, 7L, 8L);
    assertThat(event.instrumentId()).isEqualTo(40_000);
    assertThat(event.attributes()).isEqualTo((short) 0x11);
    assertThat(generated.limit()).isEqualTo(frame.getLength());
  }

  private Sample createSample(MessageType type) {
    var logon = new Logon("token", -5, 6, 7);
    var subscribe = new Subscribe(FirmSet.of(4, 8), 5, new long[] {-1, 77}, 12, true, true);
    var market = new SubscribeMarketData(3, 77, BitSet.valueOf(new long[] {0b1010, 1}));
    var match = new QueryResult.Match(1, 1025, OrderStatus.FILLED, Reason.NONE, 30, 2);
    var details =
        new OrderDetails(
            "a", "b", Side.SELL, 1, 2, 3, BigInteger.TEN.pow(22), CancelCause.DAY_CLOSED, 9);
    var matches = List.of(match.withDetails(details), match);
    OrderRequest request = createRequest();
    ExecutionReport report = createReport();
    return switch (type) {
      case LOGON -> new Sample(logon, writer -> encoder.writeLogon(writer, logon));
      case LOGON_ACCEPTED ->
          new Sample(
              LOGON_ACCEPTED, writer -> encoder.writeLogonAccepted(writer, LOGON_ACCEPTED, 0));
      case CLUSTER_IDENTITY -> new Sample(8L, writer -> encoder.writeClusterIdentity(writer, 8));
      case GATEWAY_LIST ->
          new Sample(GATEWAYS, writer -> encoder.writeGatewayList(writer, GATEWAYS));
      case PRESENCE -> new Sample(PRESENCE, writer -> encoder.writePresence(writer, PRESENCE));
      case STANDBY -> new Sample("token", writer -> encoder.writeStandby(writer, "token"));
      case CREDIT_QUERY -> createSample(CREDIT_QUERY);
      case CREDIT_USAGE -> createSample(CREDIT_USAGE);
      case HEARTBEAT -> new Sample(type, encoder::writeHeartbeat);
      case SESSION_ERROR -> new Sample(ERROR, writer -> encoder.writeSessionError(writer, ERROR));
      case REQUEST ->
          new Sample(
              List.of(9L, true, request), writer -> encoder.writeRequest(writer, request, 9, true));
      case PACKED_REQUESTS ->
          createPackedSample(
              List.of(9L, true, request),
              PackedRequests.MESSAGE_HEADER,
              writer -> PackedRequests.writeRequest(writer, request, 3, 9, true));
      case RESULT ->
          new Sample(
              List.of(3, 4L, Reason.NO_LEADER, 5L),
              writer -> encoder.writeResult(writer, 3, 4, Reason.NO_LEADER, 5, 6));
      case SUBSCRIBE -> new Sample(subscribe, writer -> encoder.writeSubscribe(writer, subscribe));
      case REPORT -> new Sample(report, writer -> encoder.writeReport(writer, report));
      case PACKED_REPORTS ->
          createPackedSample(
              report,
              PackedReport.MESSAGE_HEADER,
              writer -> PackedReport.writeReport(writer, report));
      case PACKED_NETS ->
          createPackedSample(
              List.of(8L, 9, NetChange.CASH, BigInteger.valueOf(-300)),
              PackedNets.MESSAGE_HEADER,
              writer -> PackedNets.writeNet(writer, 8, 9, NetChange.CASH, -300));
      case PROGRESS ->
          new Sample(List.of(1, 2L, 3L), writer -> encoder.writeProgress(writer, 1, 2, 3));
      case NET ->
          new Sample(
              List.of(
                  8L, 9, NetChange.CASH, BigInteger.valueOf(-2).shiftLeft(64).add(BigInteger.ONE)),
              writer -> encoder.writeNet(writer, 8, 9, NetChange.CASH, -2, 1));
      case EPOCH_SETTLED -> new Sample(8L, writer -> encoder.writeEpochSettled(writer, 8));
      case SUBSCRIBE_MARKET_DATA ->
          new Sample(market, writer -> encoder.writeSubscribeMarketData(writer, market));
      case MARKET_DATA ->
          new Sample(
              List.of(3, 77L, MarketEvent.Kind.TRADE, 40_000, 5L, Side.SELL, 6L, 7L, 8L),
              this::writeMarketData);
      case SWAP_CHECKPOINT -> new Sample(SWAP, writer -> encoder.writeSwapCheckpoint(writer, SWAP));
      case CHECKPOINT ->
          new Sample(CHECKPOINT, writer -> encoder.writeCheckpoint(writer, CHECKPOINT));
      case QUERY, UNLISTED_REQUEST -> createQuerySample(type);
      case QUERY_RESULT -> createSample(new QueryResult(1, Reason.NONE, matches, 1));
    };
  }

  private Sample createQuerySample(MessageType type) {
    ClientOrderId id = ClientOrderId.of("q");
    var rejection =
        new ReferenceRejection(
            Reason.UNKNOWN_INSTRUMENT, 1, ReferenceRejection.BY_SYMBOL, "NEW", id, 2, 3);
    Query query =
        type == MessageType.QUERY
            ? new Query(1, 2, Query.ANY_INSTRUMENT, 0, id)
            : Query.forRejection(rejection).withQueryId(4);
    return createSample(query);
  }

  private static Sample createPackedSample(
      Object content, long header, Consumer<ByteWriter> element) {
    Consumer<ByteWriter> headerEncoding = writer -> writer.writeLong(header);
    return new Sample(content, headerEncoding.andThen(element));
  }

  private void writeMarketData(ByteWriter writer) {
    ByteWriter events = new ByteWriter();
    MarketEvent.appendTo(events, MarketEvent.Kind.TRADE, 40_000, 5, Side.SELL, 6, 7, 8);
    encoder.writeMarketData(writer, MarketData.wrap(3, 77, events));
  }

  private static List<Object> listFields(MarketData data) {
    List<Object> fields = new ArrayList<>(List.of(data.shard(), data.reportSequence()));
    for (int index = 0; index < data.eventCount(); index++) {
      MarketEvent event = data.getEvent(index, new MarketEvent());
      fields.addAll(List.of(event.getKind(), event.getInstrumentId(), event.getSequence()));
      fields.addAll(
          List.of(event.getSide(), event.getPrice(), event.getQuantity(), event.getTimeUs()));
    }
    return fields;
  }

  @Test
  void shouldRefuseGroupWhoseElementsOverlap() {
    String subscribeMarketData = "0a000e0056520000" + "00".repeat(10);
    byte[] frame = HexFormat.of().parseHex(subscribeMarketData + "0000" + "feff" + "0100");

    assertThatThrownBy(() -> decodeFrame(frame)).hasMessage("group blockLength 0 is below 2");
  }

  private Sample createSample(Query query) {
    return new Sample(query, writer -> encoder.writeQuery(writer, query));
  }

  private Sample createSample(QueryResult result) {
    return new Sample(result, writer -> encoder.writeQueryResult(writer, result));
  }

  /** Decodes {@code frame} from within a larger array, so that a read beyond it would succeed. */
  private Object decodeFrame(byte[] frame) {
    byte[] padded = new byte[frame.length + 100];
    System.arraycopy(frame, 0, padded, 3, frame.length);
    ByteReader reader = new ByteReader(padded, 3, frame.length);
    MessageType type = decoder.wrap(reader);
    return switch (type) {
      case LOGON -> decoder.readLogon();
      case LOGON_ACCEPTED -> decoder.readLogonAccepted(_ -> null);
      case UNLISTED_REQUEST -> decoder.readUnlistedRequest();
      case CLUSTER_IDENTITY -> decoder.readClusterId();
      case GATEWAY_LIST -> decoder.readGatewayList();
      case PRESENCE -> decoder.readPresence();
      case STANDBY -> decoder.readStandbyToken();
      case CREDIT_QUERY -> decoder.readCreditQuery();
      case CREDIT_USAGE -> decoder.readCreditUsage();
      case HEARTBEAT -> type;
      case SESSION_ERROR -> decoder.readSessionError();
      case REQUEST, PACKED_REQUESTS -> {
        OrderRequest request = new OrderRequest();
        yield List.of(decoder.readRequest(request), decoder.isPredecessorRequired(), request);
      }
      case RESULT -> {
        var result = decoder.readResult();
        yield List.of(
            result.shard(), result.sequence(), Reason.fromCode(result.reason()), result.orderId());
      }
      case SUBSCRIBE -> decoder.readSubscribe();
      case PACKED_REPORTS -> new PackedReport().readFrom(reader).unpackReport();
      case PACKED_NETS -> {
        NetChange net = PackedNets.readNet(reader, new NetChange());
        yield List.of(net.getEpoch(), net.getFirm(), net.getAsset(), net.getChange());
      }
      case REPORT -> {
        ExecutionReport report = new ExecutionReport();
        decoder.readReport(report);
        yield report;
      }
      case PROGRESS -> {
        var progress = decoder.readProgress();
        yield List.of(progress.shard(), progress.reportSequence(), progress.openEpoch());
      }
      case NET -> {
        NetChange net = new NetChange();
        decoder.readNet(net);
        yield List.of(net.getEpoch(), net.getFirm(), net.getAsset(), net.getChange());
      }
      case EPOCH_SETTLED -> decoder.readEpochSettled();
      case SUBSCRIBE_MARKET_DATA -> decoder.readSubscribeMarketData();
      case MARKET_DATA -> listFields(decoder.readMarketData());
      case SWAP_CHECKPOINT -> decoder.readSwapCheckpoint();
      case CHECKPOINT -> decoder.readCheckpoint();
      case QUERY -> decoder.readQuery();
      case QUERY_RESULT -> decoder.readQueryResult();
    };
  }

  private static OrderRequest createRequest() {
    OrderRequest request = new OrderRequest().setAction(Action.REPLACE).setSide(Side.SELL);
    request.getClientOrderId().setText("x".repeat(ClientOrderId.MAX_LENGTH));
    request.getOriginalClientOrderId().setText("y".repeat(ClientOrderId.MAX_LENGTH));
    request.setFirm(1).setInstrumentId(2).setTradingDay(3);
    return request.setPostOnly(true).setPrice(4).setQuantity(5);
  }

  private static ExecutionReport createReport() {
    ExecutionReport report = new ExecutionReport().setKind(ReportKind.FILL).setSide(Side.SELL);
    report.getClientOrderId().setNumber(Long.MAX_VALUE);
    report.setSequence(1).setEpoch(2).setFirm(3).setInstrumentId(4).setOrderId(5).setPrice(6);
    report.setTimeUs(1_800_000_000_000_001L);
    return report.setQuantity(7).setRemainingQuantity(8).setFillSequence(9).setAggressor(true);
  }
}
