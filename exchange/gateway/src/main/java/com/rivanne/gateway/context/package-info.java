/** The state that every component of a gateway's event loop reads. */
package com.rivanne.gateway.context;
