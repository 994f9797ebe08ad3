package com.rivanne.web.api;

import com.rivanne.client.RivanneClient;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.gateway.Gateway;
import com.rivanne.operator.OperatorSession;
import com.rivanne.web.server.RequestScope;
import com.rivanne.web.server.WebResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Gives fuzz targets access to the package-private operations that take fields. */
public final class ApiOperations {
  private final Caller caller;
  private final List<BiFunction<Caller, Fields, CompletableFuture<WebResponse>>> operations;

  public ApiOperations(RivanneClient client, OperatorSession peers, Gateway gateway) {
    caller =
        new Caller(
            Credential.forToken("name", "token", client.getPermittedFirms()),
            client,
            new RequestScope(Runnable::run, _ -> {}));
    HistoryRoutes history = new HistoryRoutes(peers, gateway);
    operations =
        List.of(
            OrderRoutes::submitRequest,
            OrderRoutes::submitBatch,
            OrderRoutes::cancelOrders,
            OrderRoutes::queryOrders,
            history::readFills,
            history::readStatement);
  }

  public List<CompletableFuture<WebResponse>> callEachOperation(byte[] json) {
    return operations.stream()
        .map(
            operation ->
                CompletableFuture.completedFuture(json)
                    .thenCompose(body -> operation.apply(caller, Fields.parseBody(body)))
                    .exceptionallyCompose(
                        failure ->
                            CompletableFuture.failedFuture(ApiServer.translateFailure(failure))))
        .toList();
  }
}
