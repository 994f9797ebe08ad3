<?xml version="1.0" encoding="UTF-8"?>
<!-- The protocol between a client and a gateway. docs/firms/protocol.md gives the framing and the
     rules of a session, and docs/firms/results.md the reason codes. The comments here give the bit fields,
     the packed encodings and the corner cases. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="com.rivanne.protocol.sbe"
                   id="21078" version="2" byteOrder="littleEndian">
  <types>
    <type name="optionalDay" primitiveType="uint16" presence="optional" nullValue="0"/>
    <type name="optionalTime" primitiveType="int64" presence="optional" nullValue="0"
          description="Microseconds since 1970 UTC, or 0 if none was recorded"/>
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <composite name="groupSizeEncoding">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="numInGroup" primitiveType="uint16"/>
    </composite>
    <composite name="shortText">
      <type name="length" primitiveType="uint8"/>
      <type name="varData" primitiveType="uint8" length="0" characterEncoding="UTF-8"/>
    </composite>
    <composite name="longText">
      <type name="length" primitiveType="uint16"/>
      <type name="varData" primitiveType="uint8" length="0" characterEncoding="UTF-8"/>
    </composite>
    <composite name="bytes">
      <type name="length" primitiveType="uint16"/>
      <type name="varData" primitiveType="uint8" length="0"/>
    </composite>
  </types>

  <!--
    - historyId is that of the LogonAccepted under which the client got its cursors and its fill epoch, or 0 if
      it has none. Each cluster has its own, except that those created before release 0.3.0 start with 0. The
      gateway accepts positions only on a connection whose Logon names the current ID. Until a restore or
      recovery, 0 also passes after a list query or a checkpoint swap on that connection. A client that has seen
      ID 0 and gets another in the answer must reconcile too.
    - With acceptsClusterId 1, a ClusterIdentity precedes an answer whose history ID is 0. Store its ID with the
      cursors, and do not use them where it differs. The block may end before this field.
    - referenceDigest is that of an earlier LogonAccepted, or 0. If it is still current, the answer omits the
      instruments.
  -->
  <sbe:message name="Logon" id="1" description="Client: the first message of a connection">
    <field name="streamId" id="1" type="int64" description="Random; kept across reconnects"/>
    <field name="highestFillEpoch" id="2" type="int64" description="0 if no fill was received"/>
    <field name="referenceDigest" id="3" type="int64" description="Of the cached instrument list, or 0"/>
    <field name="sessionId" id="5" type="int64" description="Owns the cancel-on-disconnect orders; kept across reconnects"/>
    <field name="gracePeriodMs" id="6" type="uint16" description="1 to 60,000 for cancel-on-disconnect, or 0"/>
    <field name="historyId" id="7" type="int64" sinceVersion="1" description="The history of the client's cursors and fill epoch; 0 if it has none"/>
    <field name="acceptsClusterId" id="8" type="uint8" sinceVersion="1" description="1 to get ClusterIdentity; the block may end before this field"/>
    <data name="token" id="4" type="shortText"/>
  </sbe:message>

  <!--
    From schema version 2 on, a repeat also lists each known symbol whose tick size has changed; earlier
    versions get the error UNAVAILABLE instead. The answer to a later Logon can lack or replace an instrument
    that a gateway took from its file, but that no shard had. Do not send requests for its ID again.
  -->
  <sbe:message name="LogonAccepted" id="2" description="Gateway: the answer to Logon, and again when firms or instruments are added">
    <field name="referenceDigest" id="1" type="int64" description="Identifies the instrument list; never 0"/>
    <field name="tradingDay" id="2" type="uint16"/>
    <field name="shardCount" id="3" type="uint16"/>
    <field name="historyId" id="6" type="int64" sinceVersion="1" description="Changes when a restore or recovery may have lost reports"/>
    <group name="permittedFirms" id="4">
      <field name="firstFirm" id="1" type="int32"/>
      <field name="lastFirm" id="2" type="int32"/>
    </group>
    <group name="instruments" id="5" description="By instrument ID; empty if Logon gave this digest; in a repeat, only the added ones">
      <field name="tickSize" id="1" type="int64"/>
      <field name="shard" id="2" type="uint16"/>
      <data name="symbol" id="3" type="shortText"/>
    </group>
  </sbe:message>

  <sbe:message name="Heartbeat" id="3" description="Client: periodic. Gateway: the answer to each"/>

  <sbe:message name="SessionError" id="4" description="Gateway: why it closes the connection">
    <field name="code" id="1" type="uint8"/>
    <data name="message" id="2" type="longText"/>
  </sbe:message>

  <!--
      Request.attributes bits  Values, from 0
      0-1                      new, cancel, replace, mass cancel
      2                        buy, sell
      3                        limit, market (with price 0)
      4-5                      day, IOC, FOK, at open. At close is 3 with 1 in the extension's tag 3.
      6                        post-only
      7                        requires predecessor

      Request.options bits  Values, from 0
      0-1                   Self-trade prevention: none, cancel incoming, cancel resting, cancel both
      2                     A cancel or mass cancel covers both sides, or only the side in attributes
      3                     The request ends with an extension
      6-7                   The source of tradingDay: the session, the caller, unknown, the transact time

    An extension follows the texts of a Request, or a packed request's IDs. It is a length byte, and then pairs
    of a tag byte and a LEB128 value, by ascending tag. A value of 0 means absent, and an unknown tag is a
    protocol violation.

      Tag  Field
      0    Transact time: when the firm created the request, in microseconds by its own clock. Day source 3
           needs it, and the shard keeps each firm's highest. A retry may change it.
      1    Expected order ID, of the order that a cancel or replace names. A retry may add or omit it.
      2    Resolve only, if 1: the request gets its first result or CANCELLED_BEFORE_ARRIVAL, and never
           executes. A retry may change it.
      3    Added to a time in force of 3. A retry keeps it.
      4    Session key: random, and constant for a session that confirms its results with tags 5 to 7. With day
           source 3, a request with the ID and the terms of a closed day's request executes only if that one
           had the same key and is confirmed.
      5    Request number. Its bits from 39 on name a range, within which the numbers rise.
      6    Confirmed number: the sender has the results of all lower numbers of this one's range.
      7    The same for an earlier range. A sender that has lost a result starts a new range.
      8    The session may lack the shard's reports through this sequence.
      9    It has all of the firm's later reports of the shard through this sequence. With day source 3, tags 8
           and 9 confirm the requests with a transact time from before cluster version 6.

    A mass cancel has no original ID, and its Result.orderId is the number of cancelled orders. For every
    instrument, send one to each shard, with shardWide 1 and the shard in instrumentId.
  -->
  <sbe:message name="Request" id="5" description="Client: one attempt of a new, cancel, replace or mass cancel">
    <field name="sequence" id="1" type="int64" description="From 1 for each stream and shard"/>
    <field name="clientOrderNumber" id="2" type="int64" description="0 if the ID is text"/>
    <field name="originalOrderNumber" id="3" type="int64" description="0 if the ID is text or absent"/>
    <field name="price" id="4" type="int64" description="Units of 0.0001"/>
    <field name="quantity" id="5" type="int64"/>
    <field name="firm" id="6" type="int32"/>
    <field name="instrumentId" id="7" type="uint16" description="A shard if shardWide is 1"/>
    <field name="shardWide" id="12" type="uint8" description="1 in a mass cancel for every instrument of a shard, otherwise 0"/>
    <field name="options" id="13" type="uint8" description="Bits 0-1 self-trade prevention, 2 cancel or mass cancel of one side, 3 an extension follows the texts, 6-7 source of tradingDay"/>
    <field name="tradingDay" id="8" type="uint16"/>
    <field name="attributes" id="9" type="uint8"
           description="Bits 0-1 action, 2 side, 3 type, 4-5 time in force (3 at open, or with the extension's tag 3 at close), 6 post-only, 7 requires predecessor"/>
    <data name="clientOrderText" id="10" type="shortText"/>
    <data name="originalOrderText" id="11" type="shortText"/>
  </sbe:message>

  <!--
    docs/firms/results.md lists the reasons. A client of schema version 0 or 1 gets an older code instead of
    each later one: 9 for 22, 17 for 23, 5 for 24, 1 for 25, 20 for 26, 17 for 30, 68 for 71. Version 0 also
    gets 1 for 21, and 112 for 41.
  -->
  <sbe:message name="Result" id="6" description="Gateway: the answer to one Request">
    <field name="sequence" id="1" type="int64"/>
    <field name="orderId" id="2" type="int64" description="For a mass cancel, the number of cancelled orders. 0 unless accepted"/>
    <field name="shard" id="3" type="uint16"/>
    <field name="reason" id="4" type="uint8"/>
    <field name="tradingDay" id="5" type="optionalDay" sinceVersion="1" description="The day that recorded the result, or 0 if none did"/>
  </sbe:message>

  <sbe:message name="Subscribe" id="7" description="Client: starts the report stream, once per connection">
    <field name="settledEpoch" id="1" type="int64" description="Nets start after it; -1 for now"/>
    <field name="topics" id="2" type="uint8" description="Bit 0 fills, 1 order events, 2 nets, 7 accepts packed messages"/>
    <group name="firms" id="3">
      <field name="firstFirm" id="1" type="int32"/>
      <field name="lastFirm" id="2" type="int32"/>
    </group>
    <group name="shards" id="4" description="One element for each shard, in order">
      <field name="reportSequence" id="1" type="int64" description="Reports start after it; -1 for now"/>
    </group>
  </sbe:message>

  <!--
    - Report.attributes holds the kind in bits 0-2 (accepted, replaced, cancelled, fill, from 0), sell in bit 3,
      aggressor in bit 4, and the cause of a cancellation in bits 5-7. The cause price_band is 2 there and
      instrument_changed 4, each together with bit 4. A fill of an auction has bit 5 from schema version 2 on,
      and neither side has bit 4.
    - quantity is the traded quantity of a fill, the quantity removed by a cancellation, or else the order's
      total. fillSequence counts an instrument's fills from 1.
    - Kind 7 is the bust of a fill, from schema version 2 on. Its remainingQuantity holds the reportSequence of
      that fill, and it changes no order.
    - A cancellation carries the ID of the order or of its last replace, not that of the cancel. A replace that
      ends its order is reported as replaced, with no remaining quantity.
  -->
  <sbe:message name="Report" id="8" description="Gateway: one event of an order">
    <field name="reportSequence" id="1" type="int64"/>
    <field name="epoch" id="2" type="int64"/>
    <field name="orderId" id="3" type="int64" description="The low 10 bits are the shard"/>
    <field name="clientOrderNumber" id="4" type="int64"/>
    <field name="price" id="5" type="int64"/>
    <field name="quantity" id="6" type="int64"/>
    <field name="remainingQuantity" id="7" type="int64" description="In a bust, the reportSequence of its fill"/>
    <field name="fillSequence" id="8" type="int64"/>
    <field name="firm" id="9" type="int32"/>
    <field name="instrumentId" id="10" type="int32"/>
    <field name="attributes" id="11" type="uint8" description="Bits 0-2 kind (7 bust), 3 side, 4 aggressor, 5-7 cancel cause; in a fill, 5 auction"/>
    <field name="time" id="20" type="optionalTime" sinceVersion="1"/>
    <data name="clientOrderText" id="12" type="shortText"/>
  </sbe:message>

  <sbe:message name="Progress" id="9" description="Gateway: advances one shard's cursor">
    <field name="reportSequence" id="1" type="int64" description="Selected reports through it were sent"/>
    <field name="openEpoch" id="2" type="int64" description="No later report has a lower epoch; 0 if not known"/>
    <field name="shard" id="3" type="uint16"/>
  </sbe:message>

  <sbe:message name="Net" id="10" description="Gateway: one settled change">
    <field name="epoch" id="1" type="int64"/>
    <field name="changeLow" id="2" type="uint64" description="Low half of a signed 128-bit integer"/>
    <field name="changeHigh" id="3" type="int64"/>
    <field name="firm" id="4" type="int32"/>
    <field name="asset" id="5" type="int32" description="An instrument ID, or -1 for cash"/>
  </sbe:message>

  <sbe:message name="EpochSettled" id="11" description="Gateway: selected nets through this epoch were sent">
    <field name="epoch" id="1" type="int64"/>
  </sbe:message>

  <!--
    To list a firm's live orders, do this for each shard:

    1. Send a Query without IDs. listShard is the shard plus 1, and the other list fields are 0.
    2. Apply the matches in order. One with remainingQuantity 0 removes its order, one with details replaces it,
       and any other sets the remainder of a known order. If listTerm has changed, discard that shard's earlier
       pages.
    3. Repeat the query with the answer's list fields, until listScanIndex is -1 and listAfterSequence has
       reached listThroughSequence.

    The result reflects exactly the reports through listThroughSequence.

    With a positive detailSequence, an accepted order's match has details: its terms, filled quantity and filled
    value just before the report with that sequence. Use 2^63 - 1 for the latest. Unless that report is of a
    replace, the totals omit the passive fills since the order's last request, which were all at its price. At
    the sequence of a bust, the match itself shows the order as it was then. The latest details also give a
    reportSequence that a subscriber must reach to have every report that the match reflects. If the ID is that
    of a rejected cancel or replace, a second match is the order that it named, through up to 256 rejected
    requests. A query by client order ID skips an order that was accepted at or after detailSequence, if an
    earlier day has used the ID too.
  -->
  <!--
    To close a stream of the same token on one shard, send firm 0, instrumentId -1, the shard's order ID with the
    second highest report sequence, and the streamId, which must not be negative, as detailSequence. After a
    QueryResult with reason 0, the shard refuses every new request of that stream with OUT_OF_ORDER. A connection
    may close 64 streams.
  -->
  <sbe:message name="Query" id="12" description="Client: looks up an order by either of its IDs">
    <field name="queryId" id="1" type="int64"/>
    <field name="orderId" id="2" type="int64" description="0 to look up by client order ID"/>
    <field name="clientOrderNumber" id="3" type="int64"/>
    <field name="firm" id="4" type="int32"/>
    <field name="instrumentId" id="5" type="int32" description="-1 for every instrument"/>
    <field name="detailSequence" id="7" type="int64" description="0, or the report before which details are taken"/>
    <field name="listShard" id="20" type="int32" sinceVersion="1" description="To list live orders, a shard plus 1; otherwise 0"/>
    <field name="listScanIndex" id="21" type="int32" sinceVersion="1"/>
    <field name="listTerm" id="22" type="int64" sinceVersion="1"/>
    <field name="listAfterSequence" id="23" type="int64" sinceVersion="1"/>
    <field name="listThroughSequence" id="24" type="int64" sinceVersion="1"/>
    <data name="clientOrderText" id="6" type="shortText"/>
  </sbe:message>

  <!--
    - A match's status is 0 live, 1 filled, 2 cancelled or 3 rejected.
    - A query whose matches exceed 8 MiB fails with CONFLICTING_OPTIONS. Name an instrument, or ask for no
      details.

    An accepted order's match also has its side, latest price, remainingQuantity, cancelCause and time of
    acceptance.
  -->
  <sbe:message name="QueryResult" id="13" description="Gateway: the answer to one Query">
    <field name="queryId" id="1" type="int64"/>
    <field name="reason" id="2" type="uint8" description="0, or why the query has no answer"/>
    <field name="archivedDay" id="4" type="optionalDay" sinceVersion="1" description="The days through it were not searched; 0 if all were"/>
    <field name="listShard" id="20" type="int32" sinceVersion="1" description="With the next four, where a listing continues; otherwise 0"/>
    <field name="listScanIndex" id="21" type="int32" sinceVersion="1"/>
    <field name="listTerm" id="22" type="int64" sinceVersion="1"/>
    <field name="listAfterSequence" id="23" type="int64" sinceVersion="1"/>
    <field name="listThroughSequence" id="24" type="int64" sinceVersion="1"/>
    <group name="matches" id="3">
      <field name="orderId" id="1" type="int64"/>
      <field name="filledQuantity" id="2" type="int64"/>
      <field name="instrumentId" id="3" type="int32"/>
      <field name="status" id="4" type="uint8"/>
      <field name="reason" id="5" type="uint8" description="Why the request was rejected, or 0"/>
      <field name="tradingDay" id="7" type="optionalDay" sinceVersion="1" description="The day that recorded the order or the rejection"/>
      <field name="price" id="20" type="int64" sinceVersion="1" description="The latest limit, or 0"/>
      <field name="remainingQuantity" id="21" type="int64" sinceVersion="1" description="0 unless live"/>
      <field name="side" id="22" type="uint8" presence="optional" sinceVersion="1" description="255 for a rejected request"/>
      <field name="time" id="23" type="optionalTime" sinceVersion="1" description="When the order was accepted"/>
      <field name="cancelCause" id="24" type="uint8" sinceVersion="1" description="Why the order was cancelled, or 0"/>
      <group name="details" id="6" description="At most one: the order after its latest new or replace">
        <field name="price" id="1" type="int64"/>
        <field name="quantity" id="2" type="int64"/>
        <field name="filledQuantity" id="3" type="int64" description="Later fills were at the price"/>
        <field name="filledValueLow" id="4" type="uint64" description="Low half of a 128-bit integer"/>
        <field name="filledValueHigh" id="5" type="int64"/>
        <field name="side" id="6" type="uint8"/>
        <field name="cancelCause" id="9" type="uint8" sinceVersion="1" description="Why the order was cancelled, or 0"/>
        <field name="reportSequence" id="10" type="int64" sinceVersion="1" description="The match reflects no later report"/>
        <data name="clientOrderId" id="7" type="shortText"/>
        <data name="cancelClientOrderId" id="8" type="shortText"/>
      </group>
    </group>
  </sbe:message>

  <!--
    Events of a removed instrument can still be in transit. Before you add it again, send a Heartbeat, and
    ignore its events until the answer. An ID that is missing only in an outdated listing ends the connection
    with code 4.
  -->
  <sbe:message name="SubscribeMarketData" id="14" description="Client: selects one shard's instruments">
    <field name="reportSequence" id="1" type="int64" description="Trades start after it; -1 for now"/>
    <field name="shard" id="2" type="uint16"/>
    <field name="omitsDepth" id="4" type="uint8" sinceVersion="2" description="1 for no levels and no trades"/>
    <group name="instruments" id="3" description="Replaces the shard's earlier selection; may be empty">
      <field name="instrumentId" id="1" type="uint16"/>
    </group>
  </sbe:message>

  <!--
    An event's attributes hold the kind in bits 0-3, and sell in bit 4.

      Kind  Event                          What to do
      0     Level                          Set the quantity at this side and price
      1     Trade                          The side is the aggressor's. With bit 5, the trade is of an auction
                                           and has none.
      2     Snapshot start                 Discard the book. If price is 1, as it is from release 0.3.0 on,
                                           quantity is the sequence of the instrument's last trade; any that you
                                           missed were archived.
      3     Snapshot level                 As for kind 0
      4     Snapshot end                   The book is complete, at sequence
      5     State                          Bits 4-5 are the phase: trading, halted, closed, auction, from 0.
                                           Bits 6-7 are the auction's type: opening, reopening, volatility,
                                           closing. Closed with bit 6 is delisted. price and quantity are the
                                           band's lower and upper price, or 0. A snapshot's start resets it. Not
                                           sent to a client of schema version 0; version 1 gets closed as
                                           halted, and auction as trading.
      6, 7  Indication, buy and then sell  Equal prices other than 0 are the auction's indicative price: the
                                           lower quantity is its volume, and the difference its surplus.
                                           Otherwise these are the best bid and offer. It holds until the phase
                                           changes.
      8     Opening price                  Of the day's opening auction, or 0
      9     Closing price                  Bits 4-5 are the source: the closing auction, the last trade, the
                                           previous close. A price of 0 means that a bust has left none.
      10    Bust                           The trade with this sequence, price and quantity is reversed

    Kinds 6 to 10 need schema version 2. A snapshot's start resets 6 to 9, and the snapshot repeats those that
    have a value. An auction removes every level at its start, and restores those that remain after its trades.
  -->
  <sbe:message name="MarketData" id="15" description="Gateway: trades and price levels of one shard">
    <field name="reportSequence" id="1" type="int64" description="Selected trades through it were sent"/>
    <field name="shard" id="2" type="uint16"/>
    <group name="events" id="3">
      <field name="sequence" id="1" type="int64" description="The instrument's count of trades, or of level changes"/>
      <field name="price" id="2" type="int64"/>
      <field name="quantity" id="3" type="int64"/>
      <field name="instrumentId" id="4" type="uint16"/>
      <field name="attributes" id="5" type="uint8" description="Bits 0-3 kind, 4 side; in a trade, 5 auction; in a state, 4-5 phase and 6-7 auction type; in a closing price, 4-5 source"/>
      <field name="time" id="6" type="optionalTime" sinceVersion="1" description="Of the event; in a snapshot, of the shard's latest entry"/>
    </group>
  </sbe:message>

  <!--
    A credential that is issued under a revoked one's name inherits its checkpoints only if it has all of its
    firms. A shard that needs the space deletes a revoked credential's checkpoints, unless a successor has used
    them.

    SwapCheckpoint stores its value if expectedVersion is the stored version, which is 0 for an unused name and
    rises by one with each swap. Version -1 only reads. The answer is the stored value, once a majority has
    synced the swap. A swap can go unanswered when a leader changes, or beyond the gateway's limits: repeat it,
    and compare the value to see whether it succeeded.
  -->
  <sbe:message name="SwapCheckpoint" id="16" description="Client: compare-and-set of a small stored value">
    <field name="expectedVersion" id="1" type="int64" description="-1 to read only"/>
    <data name="name" id="2" type="shortText"/>
    <data name="value" id="3" type="bytes"/>
  </sbe:message>

  <sbe:message name="Checkpoint" id="17" description="Gateway: the stored value after a SwapCheckpoint">
    <field name="currentVersion" id="1" type="int64" description="0 for an unused name"/>
    <field name="limitReached" id="2" type="uint8" description="1 if no further name may be stored"/>
    <data name="name" id="3" type="shortText"/>
    <data name="value" id="4" type="bytes"/>
  </sbe:message>

  <!--
    If a client sets bit 7 of Subscribe.topics, as the Java library does, the gateway sends PackedReports and
    PackedNets. A report then takes about 42 bytes instead of 94. These messages have an empty block, and one or
    more elements follow to the end of the frame.

      Bytes of a packed report  Content
      1                         Bits 0-6: the element's length, with this byte. Bit 7: it ends with a time,
                                which needs schema version 1 in the header of Subscribe.
      1, 2, 4                   attributes, instrumentId, firm
      3                         The lengths, less one, of the next eight integers: 3 bits each, from bit 0
      1 to 8 each               reportSequence, epoch, orderId, price, quantity, remainingQuantity,
                                fillSequence, clientOrderNumber, without their high zero bytes
      The rest                  clientOrderText
      7, if bit 7 is set        time

    After a connection's first PackedRequests, its results may come as elements of PackedReports. Such an
    element has a zero byte, reason (1 byte), tradingDay (2), shard (2), sequence (6) and orderId (8).
  -->
  <sbe:message name="PackedReports" id="18" description="Gateway: packed Reports and Results follow, to the end of the frame"/>

  <!--
    A packed net is four LEB128 varints: epoch, firm, asset plus one, and the change in zigzag encoding. A
    change beyond 64 bits comes as a Net.
  -->
  <sbe:message name="PackedNets" id="19" description="Gateway: packed Nets follow, to the end of the frame"/>

  <!--
    A client may send PackedRequests, as the Java library does. A request then takes 32 bytes instead of 65. One
    whose values do not fit, or that is shard-wide, goes as a Request.

      Bits of a packed request         Content
      8, 8, 16, 32                     attributes, options, tradingDay, firm
      16, 48                           instrumentId, sequence
      30, 34                           quantity, price
      64                               clientOrderNumber, or the negated length of the clientOrderText that
                                       follows
      64, only in a cancel or replace  The original ID, in the same form
  -->
  <sbe:message name="PackedRequests" id="20" sinceVersion="1" description="Client: packed Requests follow, to the end of the frame"/>

  <sbe:message name="ClusterIdentity" id="21" sinceVersion="1" description="Gateway: precedes a LogonAccepted with history ID 0, if Logon accepts it">
    <field name="clusterId" id="1" type="int64" description="Differs between clusters; never 0"/>
  </sbe:message>

  <sbe:message name="UnlistedRequest" id="22" sinceVersion="1" description="Client: asks for the final rejection of a request whose instrument it does not know. QueryResult answers">
    <field name="queryId" id="1" type="int64"/>
    <field name="clientOrderNumber" id="2" type="int64"/>
    <field name="transactTime" id="3" type="optionalTime"/>
    <field name="firm" id="4" type="int32"/>
    <field name="instrumentId" id="5" type="int32" description="-1 with a symbol"/>
    <field name="tradingDay" id="6" type="optionalDay"/>
    <data name="clientOrderText" id="7" type="shortText"/>
    <data name="symbol" id="8" type="shortText" description="Empty with an instrumentId"/>
  </sbe:message>

  <!--
    A relay for another client, such as the FIX server, can send Presence on a connection with
    cancel-on-disconnect. After unverified, its frames stop no running period. After absent, it does not count
    as a connection, as of absentMs earlier. present ends both. dismissed is absent for a client that the relay
    has sent to another gateway. A relay also sends present before its Logon: after any dismissal of its
    client, no period starts while a gateway is silent, for up to 60 s. It sends provisional instead for a
    client that it may still refuse. Until present, that connection delays a cancellation, but neither it nor
    its close changes a running period.
  -->
  <sbe:message name="Presence" id="23" sinceVersion="1" description="Client: what a relay with cancel-on-disconnect knows of its own client. It has no answer">
    <field name="state" id="1" type="uint8" description="0 present, 1 unverified, 2 absent, 3 dismissed, 4 provisional"/>
    <field name="absentMs" id="2" type="uint16" description="If absent, the time since the disconnect; at most 60,000"/>
  </sbe:message>

  <!--
    Ignore a list whose revision is not above that of the last.
  -->
  <sbe:message name="GatewayList" id="24" sinceVersion="2" description="Gateway: follows LogonAccepted, and is repeated when gateways are added or removed">
    <field name="revision" id="1" type="int32" description="A list with a lower one is outdated"/>
    <group name="gateways" id="2">
      <field name="port" id="1" type="uint16"/>
      <data name="host" id="2" type="longText"/>
    </group>
  </sbe:message>

  <sbe:message name="CreditQuery" id="25" sinceVersion="2" description="Client: asks for a firm's credit usage. CreditUsage answers, or QueryResult with the reason of a failure">
    <field name="queryId" id="1" type="int64"/>
    <field name="firm" id="2" type="int32"/>
  </sbe:message>

  <sbe:message name="CreditUsage" id="26" sinceVersion="2" description="Gateway: a firm's exposures over all shards, in units of 0.0001; all 0 for a firm without a limit">
    <field name="queryId" id="1" type="int64"/>
    <field name="grossExposure" id="2" type="int64" description="Bought, sold and open orders"/>
    <field name="longExposure" id="3" type="int64" description="Bought less sold, and open buys"/>
    <field name="shortExposure" id="4" type="int64" description="Sold less bought, and open sells"/>
    <field name="maxGrossExposure" id="5" type="int64" description="0 for no limit"/>
    <field name="maxNetExposure" id="6" type="int64" description="Limits both the long and the short exposure; 0 for no limit"/>
  </sbe:message>

  <sbe:message name="Standby" id="27" sinceVersion="2" description="Client: restarts the logon timeout of a connection that it keeps for a failover. Heartbeat answers">
    <data name="token" id="1" type="shortText"/>
  </sbe:message>
</sbe:messageSchema>
