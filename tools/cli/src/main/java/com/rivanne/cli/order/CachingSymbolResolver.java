package com.rivanne.cli.order;

import com.rivanne.cli.common.SymbolResolver;
import com.rivanne.protocol.ReferenceData;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link SymbolResolver} of the most recently used listing. Used by one thread. */
final class CachingSymbolResolver {
  private @Nullable SymbolResolver resolver;
  private long listingDigest;

  String resolveSymbol(ReferenceData listing, String text) {
    if (resolver == null || listing.getDigest() != listingDigest) {
      resolver = new SymbolResolver(listing);
      listingDigest = listing.getDigest();
    }
    return resolver.resolveSymbol(text);
  }
}
