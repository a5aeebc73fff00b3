# Envoy in front of two engines, asking `tensorkeel picker` where each request goes. See docs/routers.md.
static_resources:
  listeners:
    - address: {socket_address: {address: 0.0.0.0, port_value: 8080}}
      # A longer body is refused with 413. The picker takes up to 32 MiB.
      per_connection_buffer_limit_bytes: 25165824
      filter_chains:
        - filters:
            - name: envoy.filters.network.http_connection_manager
              typed_config:
                "@type": type.googleapis.com/envoy.extensions.filters.network.http_connection_manager.v3.HttpConnectionManager
                stat_prefix: inference
                # An answer that is not streamed is silent for as long as it takes.
                stream_idle_timeout: 1800s
                route_config:
                  virtual_hosts:
                    - name: inference
                      domains: ["*"]
                      routes:
                        - match: {prefix: /}
                          route:
                            cluster: engines
                            timeout: 0s
                            # If its engine is gone before the answer begins, a request goes to the next choice.
                            retry_policy:
                              retry_on: connect-failure,reset,retriable-status-codes
                              # vLLM's server outlives its worker by a moment, and answers this.
                              retriable_status_codes: [500]
                              num_retries: 2
                              host_selection_retry_max_attempts: 8
                              retry_host_predicate:
                                - name: envoy.retry_host_predicates.previous_hosts
                                  typed_config:
                                    "@type": type.googleapis.com/envoy.extensions.retry.host.previous_hosts.v3.PreviousHostsPredicate
                http_filters:
                  - name: envoy.filters.http.ext_proc
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.ext_proc.v3.ExternalProcessor
                      grpc_service: {envoy_grpc: {cluster_name: picker}}
                      # Without an answer the request goes on. That needs a buffered body: in full duplex Envoy
                      # keeps no copy, and fails it.
                      failure_mode_allow: true
                      message_timeout: 1s
                      processing_mode:
                        request_header_mode: SEND
                        # Not BUFFERED_PARTIAL, with which a body over the limit can hang.
                        request_body_mode: BUFFERED
                        response_header_mode: SKIP
                      metadata_options:
                        forwarding_namespaces: {untyped: [envoy.lb.subset_hint]}
                        receiving_namespaces: {untyped: [envoy.lb]}
                  - name: envoy.filters.http.router
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.router.v3.Router

  clusters:
    - name: engines
      connect_timeout: 1s
      # A host without power sends no reset. Its kernel answers these probes however busy the engine is.
      upstream_connection_options:
        tcp_keepalive: {keepalive_time: 5, keepalive_interval: 2, keepalive_probes: 5}
      # Nothing is probed while part of a request is unacknowledged, so that has the same 15 s.
      upstream_bind_config:
        socket_options: [{description: TCP_USER_TIMEOUT, level: 6, name: 18, int_value: 15000}]
      # The default allows only three retries at a time.
      circuit_breakers:
        thresholds: [{max_connections: 65536, max_pending_requests: 65536, max_requests: 65536, max_retries: 65536}]
      # An engine closes a connection that has been idle for five seconds, and a request must not cross that.
      typed_extension_protocol_options:
        envoy.extensions.upstreams.http.v3.HttpProtocolOptions:
          "@type": type.googleapis.com/envoy.extensions.upstreams.http.v3.HttpProtocolOptions
          common_http_protocol_options: {idle_timeout: 3s}
          explicit_http_config: {http_protocol_options: {}}
      # The picker's choice is read from metadata, which no client can set. Without one, the least busy is taken.
      load_balancing_policy:
        policies:
          - typed_extension_config:
              name: envoy.load_balancing_policies.override_host
              typed_config:
                "@type": type.googleapis.com/envoy.extensions.load_balancing_policies.override_host.v3.OverrideHost
                override_host_sources:
                  - metadata: {key: envoy.lb, path: [{key: x-gateway-destination-endpoint}]}
                fallback_policy:
                  policies:
                    - typed_extension_config:
                        name: envoy.load_balancing_policies.least_request
                        typed_config:
                          "@type": type.googleapis.com/envoy.extensions.load_balancing_policies.least_request.v3.LeastRequest
      # The same engines as in the picker's file.
      load_assignment:
        cluster_name: engines
        endpoints:
          - lb_endpoints:
              - endpoint: {address: {socket_address: {address: 127.0.0.1, port_value: 8001}}}
              - endpoint: {address: {socket_address: {address: 127.0.0.1, port_value: 8002}}}

    - name: picker
      connect_timeout: 0.25s
      circuit_breakers:
        thresholds: [{max_pending_requests: 65536, max_requests: 65536}]
      typed_extension_protocol_options:
        envoy.extensions.upstreams.http.v3.HttpProtocolOptions:
          "@type": type.googleapis.com/envoy.extensions.upstreams.http.v3.HttpProtocolOptions
          explicit_http_config: {http2_protocol_options: {}}
      # Requests stop waiting for a picker that hangs, once it has failed two checks.
      common_lb_config: {healthy_panic_threshold: {value: 0}}
      health_checks:
        - grpc_health_check: {service_name: readiness}
          interval: 1s
          no_traffic_interval: 1s
          timeout: 1s
          healthy_threshold: 1
          unhealthy_threshold: 2
      load_assignment:
        cluster_name: picker
        endpoints:
          - lb_endpoints:
              - endpoint: {address: {socket_address: {address: 127.0.0.1, port_value: 9002}}}
