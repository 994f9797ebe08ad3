package com.rivanne.verification.check;

import com.rivanne.client.OrderQuery;
import com.rivanne.client.Request;
import com.rivanne.verification.event.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Assigns each answered query to the instruments in which it found or could find an order. */
final class QueryRouting {
  private QueryRouting() {}

  static Map<String, List<Event.Queried>> groupByInstrument(RecordIndex index) {
    Map<OrderQuery, Set<String>> candidateSymbols = findCandidateSymbols(index);
    Map<String, List<Event.Queried>> queriesByInstrument = new HashMap<>();
    for (Event.Queried queried : index.findEvents(Event.Queried.class)) {
      if (queried.matches() == null) {
        continue;
      }
      OrderQuery query = queried.query();
      Set<String> symbols =
          new HashSet<>(
              query.instrument() == null
                  ? candidateSymbols.getOrDefault(query, Set.of())
                  : Set.of(query.instrument()));
      queried.matches().forEach(match -> symbols.add(match.instrument()));
      for (String symbol : symbols) {
        queriesByInstrument.computeIfAbsent(symbol, _ -> new ArrayList<>()).add(queried);
      }
    }
    return queriesByInstrument;
  }

  private static Map<OrderQuery, Set<String>> findCandidateSymbols(RecordIndex index) {
    Map<OrderQuery, Set<String>> symbolsByQuery = new HashMap<>();
    for (RequestHistory history : index.getRequests()) {
      Request request = history.getRequest();
      List<OrderQuery> queries = new ArrayList<>();
      queries.add(OrderQuery.ofClientOrderId(request.firm(), request.clientOrderId()));
      if (history.getDecision().orderId() > 0) {
        queries.add(OrderQuery.ofOrderId(request.firm(), history.getDecision().orderId()));
      }
      for (OrderQuery query : queries) {
        symbolsByQuery.computeIfAbsent(query, _ -> HashSet.newHashSet(1)).add(request.instrument());
      }
    }
    return symbolsByQuery;
  }
}
