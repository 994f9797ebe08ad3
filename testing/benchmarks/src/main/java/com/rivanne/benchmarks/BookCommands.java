package com.rivanne.benchmarks;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteReader;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;

/**
 * Recorded requests, reduced to the commands that every compared book has: a day limit order, an
 * immediate-or-cancel limit order and a cancel. A replace becomes a cancel and a new order, and
 * market and fill-or-kill orders become immediate-or-cancel. Orders are numbered consecutively,
 * which is the best case for exchange-core's radix tree.
 */
final class BookCommands {
  private static final int FLAGS = 0;
  private static final int INSTRUMENT_ID = 1;
  private static final int FIRM = 2;
  private static final int ORDER_ID = 3;
  private static final int PRICE = 4;
  private static final int QUANTITY = 5;
  private static final int WORD_COUNT = 6;

  private static final int CANCEL = 1;
  private static final int BUY = 2;
  private static final int IMMEDIATE = 4;

  private final LongArrayList words = new LongArrayList();
  private final Long2LongHashMap orderIdsByKey = new Long2LongHashMap(Long.MAX_VALUE);
  private long lastOrderId;

  /** Replaces the commands by those of {@code rounds}, which may cancel earlier orders. */
  void translateRounds(List<Round> rounds) {
    words.clear();
    RequestRecord record = new RequestRecord();
    ByteReader records = new ByteReader();
    for (Round round : rounds) {
      for (Round.Entry entry : round.entries()) {
        entry.wrapRecords(records);
        while (records.hasRemaining()) {
          translateRequest(record.readFrom(records).getRequest());
        }
      }
    }
  }

  int getCount() {
    return words.size() / WORD_COUNT;
  }

  boolean isCancel(int command) {
    return (getWord(command, FLAGS) & CANCEL) != 0;
  }

  boolean isBuy(int command) {
    return (getWord(command, FLAGS) & BUY) != 0;
  }

  boolean isImmediate(int command) {
    return (getWord(command, FLAGS) & IMMEDIATE) != 0;
  }

  int getInstrumentId(int command) {
    return (int) getWord(command, INSTRUMENT_ID);
  }

  int getFirm(int command) {
    return (int) getWord(command, FIRM);
  }

  long getOrderId(int command) {
    return getWord(command, ORDER_ID);
  }

  long getPrice(int command) {
    return getWord(command, PRICE);
  }

  long getQuantity(int command) {
    return getWord(command, QUANTITY);
  }

  private long getWord(int command, int word) {
    return words.getLong(command * WORD_COUNT + word);
  }

  private void translateRequest(OrderRequest request) {
    if (request.getAction() != Action.NEW) {
      long key = hashKey(request, request.getOriginalClientOrderId());
      addCommand(CANCEL, orderIdsByKey.remove(key), request);
    }
    if (request.getAction() != Action.CANCEL) {
      boolean immediate = request.getTimeInForce() != TimeInForce.DAY;
      int flags = (request.getSide() == Side.BUY ? BUY : 0) | (immediate ? IMMEDIATE : 0);
      addCommand(flags, ++lastOrderId, request);
      if (!immediate) {
        orderIdsByKey.put(hashKey(request, request.getClientOrderId()), lastOrderId);
      }
    }
  }

  private void addCommand(int flags, long orderId, OrderRequest request) {
    words.addLong(flags);
    words.addLong(request.getInstrumentId());
    words.addLong(request.getFirm());
    words.addLong(orderId);
    words.addLong(OrderBook.getLimitPrice(request));
    words.addLong(request.getQuantity());
  }

  private static long hashKey(OrderRequest request, ClientOrderId id) {
    return id.getHash() + request.getFirm();
  }
}
