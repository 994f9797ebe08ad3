package com.rivanne.matching;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.history.column.TableReader;
import com.rivanne.history.column.TableWriter;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;

/** Writes and reads the resting orders of a snapshot: their count, and a row for each. */
final class RestingOrderCodec {
  // The first three columns hold the change from the previous row, which is mostly its level's.
  private static final int INSTRUMENT_ID = 0;
  private static final int PRICE = 1;
  private static final int ORDER_ID = 2;
  // The code of the side, below that of the time in force.
  private static final int SIDE_AND_TIME_IN_FORCE = 3;
  private static final int FIRM = 4;
  private static final int QUANTITY = 5;
  private static final int FILLED_QUANTITY = 6;
  private static final int SESSION_ID = 7;
  private static final int COLUMN_COUNT = 8;

  // In releases up to 0.3.0, a flag beside the side.
  private static final int LEGACY_HAS_SESSION = 2;

  private RestingOrderCodec() {}

  static void writeOrders(OrderStore source, ByteWriter writer) {
    writer.writeVarInt(source.getOrderCount());
    TableWriter table = new TableWriter(writer, COLUMN_COUNT);
    ClientOrderId clientOrderId = new ClientOrderId();
    long[] previous = new long[ORDER_ID + 1];
    source.visitOrders(
        order -> {
          addChange(table, INSTRUMENT_ID, source.getInstrumentId(order), previous);
          addChange(table, PRICE, source.getPrice(order), previous);
          addChange(table, ORDER_ID, source.getOrderId(order), previous);
          table.addValue(
              SIDE_AND_TIME_IN_FORCE,
              source.getSide(order).getCode() | (source.getTimeInForce(order).getCode() << 1));
          table.addValue(FIRM, source.getFirm(order));
          table.addValue(QUANTITY, source.getQuantity(order));
          table.addValue(FILLED_QUANTITY, source.getFilledQuantity(order));
          table.addValue(SESSION_ID, source.getSessionId(order));
          table.addId(source.loadClientOrderId(order, clientOrderId));
          table.finishRow();
        });
    table.finishTable();
  }

  static void readOrders(ByteReader reader, Markets markets) {
    int orderCount = reader.readVarInt();
    TableReader table = new TableReader(reader, COLUMN_COUNT);
    OrderRequest terms = new OrderRequest();
    long orderId = 0;
    for (int index = 0; index < orderCount; index++) {
      table.startRow();
      int sideAndTimeInForce = (int) table.readValue(SIDE_AND_TIME_IN_FORCE);
      terms
          .setInstrumentId(terms.getInstrumentId() + (int) table.readSignedValue(INSTRUMENT_ID))
          .setPrice(terms.getPrice() + table.readSignedValue(PRICE))
          .setOrderType(terms.getPrice() == Prices.NONE ? OrderType.MARKET : OrderType.LIMIT)
          .setSide(Side.fromCode(sideAndTimeInForce & 1))
          .setTimeInForce(TimeInForce.fromCode(sideAndTimeInForce >> 1))
          .setFirm((int) table.readValue(FIRM))
          .setQuantity(table.readValue(QUANTITY));
      table.readId(terms.getClientOrderId());
      orderId += table.readSignedValue(ORDER_ID);
      long remainingQuantity = terms.getQuantity() - table.readValue(FILLED_QUANTITY);
      addOrder(markets, orderId, terms, remainingQuantity, table.readValue(SESSION_ID));
    }
  }

  /** Reads the varint rows of releases up to 0.3.0. */
  static void readLegacyOrders(ByteReader reader, Markets markets) {
    OrderRequest terms = new OrderRequest();
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      int flags = reader.readByte();
      terms
          .setInstrumentId(reader.readVarInt())
          .setFirm(reader.readVarInt())
          .setSide(Side.fromCode(flags & ~LEGACY_HAS_SESSION))
          .setPrice(reader.readVarLong())
          .setQuantity(reader.readVarLong());
      terms.getClientOrderId().readFrom(reader);
      long orderId = reader.readVarLong();
      long remainingQuantity = reader.readVarLong();
      boolean hasSession = (flags & LEGACY_HAS_SESSION) != 0;
      long sessionId = hasSession ? reader.readLong() : OrderStore.NO_SESSION;
      addOrder(markets, orderId, terms, remainingQuantity, sessionId);
    }
  }

  private static void addChange(TableWriter table, int column, long value, long[] previous) {
    table.addSignedValue(column, value - previous[column]);
    previous[column] = value;
  }

  private static void addOrder(
      Markets markets, long orderId, OrderRequest terms, long remainingQuantity, long sessionId) {
    int order =
        markets.getBook(terms.getInstrumentId()).addAuctionOrder(orderId, terms, remainingQuantity);
    if (sessionId != OrderStore.NO_SESSION) {
      markets.getOrders().setSessionId(order, sessionId);
    }
  }
}
