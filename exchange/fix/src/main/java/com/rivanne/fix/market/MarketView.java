package com.rivanne.fix.market;

import com.rivanne.client.DepthBook;
import java.util.List;
import quickfix.Message;

/** What one request has been told of one instrument. Owned by the event loop. */
interface MarketView {
  /** Returns the messages that bring the initiator up to {@code book}; at first, at least one. */
  List<Message> describeChanges(DepthBook book);
}
