/** Moves sessions between the event loops of a gateway. */
package com.rivanne.gateway.balancing;
