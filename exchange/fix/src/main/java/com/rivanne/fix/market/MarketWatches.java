package com.rivanne.fix.market;

import com.rivanne.client.BookBuilder;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.ClientSession;
import com.rivanne.client.DepthBook;
import com.rivanne.client.MarketDataListener;
import com.rivanne.client.SessionListener;
import com.rivanne.fix.venue.Venue;
import com.rivanne.protocol.MarketEvent;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.transport.DeferredTask;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quickfix.Message;

/**
 * Sends the changes of the instruments that a session watches, from a third connection to its
 * gateway. While the initiator does not read, only each instrument's latest state is kept. Owned by
 * the event loop.
 */
public final class MarketWatches {
  /** The FIX connection. */
  public record Output(BooleanSupplier isWritable, Consumer<Message> sender) {
    public static final Output PAUSED = new Output(() -> false, _ -> {});
  }

  /** Identifies a request by its message type and ID. */
  record RequestId(String messageType, String id) {}

  /** {@code continues} is false for a request that ends with its first answer. */
  record Watch(RequestId request, boolean continues, MarketView view) {}

  private final Venue venue;
  private final String token;
  private final Consumer<String> failureHandler;
  private final BookBuilder builder = new BookBuilder();
  private final Events events = new Events();
  private final DeferredTask subscriptionTask;
  private final Map<String, List<Watch>> watchesBySymbol = new LinkedHashMap<>();
  private final Map<String, DepthBook> booksBySymbol = new HashMap<>();
  private final Set<String> changedSymbols = new LinkedHashSet<>();
  private Output output = Output.PAUSED;
  private @Nullable ClientSession session;
  private boolean closed;

  public MarketWatches(Venue venue, String token, Consumer<String> failureHandler) {
    this.venue = venue;
    this.token = token;
    this.failureHandler = failureHandler;
    subscriptionTask = new DeferredTask(venue.loop(), this::updateSubscription);
  }

  public void setOutput(Output value) {
    output = value;
  }

  /** Sends what has waited for the connection to take output. */
  public void sendChanges() {
    while (!changedSymbols.isEmpty() && !closed && output.isWritable().getAsBoolean()) {
      String symbol = changedSymbols.iterator().next();
      changedSymbols.remove(symbol);
      DepthBook book = booksBySymbol.get(symbol);
      List<Watch> watches = watchesBySymbol.get(symbol);
      if (book != null && watches != null) {
        watches.forEach(watch -> watch.view().describeChanges(book).forEach(output.sender()));
        if (watches.removeIf(watch -> !watch.continues())) {
          subscriptionTask.requestRun();
        }
      }
    }
  }

  public void close() {
    closed = true;
    if (session != null) {
      session.close();
    }
  }

  long countOtherWatches(String symbol, RequestId request) {
    return watchesBySymbol.getOrDefault(symbol, List.of()).stream()
        .filter(watch -> !watch.request().equals(request))
        .count();
  }

  /** Replaces any watch of the same request on {@code symbol}. */
  void putWatch(String symbol, Watch watch) {
    List<Watch> watches = watchesBySymbol.computeIfAbsent(symbol, _ -> new ArrayList<>());
    watches.removeIf(other -> other.request().equals(watch.request()));
    watches.add(watch);
    subscriptionTask.requestRun();
    events.markChanged(symbol);
  }

  void removeWatches(RequestId request) {
    watchesBySymbol
        .values()
        .forEach(watches -> watches.removeIf(watch -> watch.request().equals(request)));
    subscriptionTask.requestRun();
  }

  private void updateSubscription() {
    if (closed) {
      return;
    }
    watchesBySymbol.values().removeIf(List::isEmpty);
    booksBySymbol.keySet().retainAll(watchesBySymbol.keySet());
    builder.retainBooks(watchesBySymbol.keySet());
    if (session == null) {
      session = venue.openSession(token, ClientOptions.DEFAULT, events);
    } else if (session.isLoggedOn()) {
      // An added instrument that this connection does not list yet follows with its listing.
      ReferenceData listing = session.getLogon().referenceData();
      session.subscribeMarketStates(
          watchesBySymbol.keySet().stream()
              .map(listing::findInstrument)
              .filter(Objects::nonNull)
              .toList());
    }
  }

  private final class Events implements SessionListener, MarketDataListener {
    @Override
    public void onLogon(LogonAccepted logon) {
      subscriptionTask.requestRun();
    }

    @Override
    public void onListingChange(LogonAccepted updated) {
      subscriptionTask.requestRun();
    }

    @Override
    public void onMarketEvent(MarketEvent event) {
      ReferenceData listing = Objects.requireNonNull(session).getLogon().referenceData();
      builder.applyEvent(event, listing.getSymbol(event.getInstrumentId()), this);
    }

    @Override
    public void onFailure(SessionError error) {
      failureHandler.accept(error.message());
    }

    @Override
    public void onSnapshot(DepthBook book) {
      booksBySymbol.put(book.getInstrument(), book);
      markChanged(book.getInstrument());
    }

    @Override
    public void onStateChange(DepthBook book) {
      markChanged(book.getInstrument());
    }

    @Override
    public void onIndication(DepthBook book) {
      markChanged(book.getInstrument());
    }

    @Override
    public void onOpeningPrice(DepthBook book) {
      markChanged(book.getInstrument());
    }

    @Override
    public void onClosingPrice(DepthBook book) {
      markChanged(book.getInstrument());
    }

    @Override
    public void onTradeGap(String instrument, long firstSequence, long lastSequence) {
      // The subscription has no trades, so every new snapshot shows a gap.
    }

    void markChanged(String symbol) {
      changedSymbols.add(symbol);
      sendChanges();
    }
  }
}
