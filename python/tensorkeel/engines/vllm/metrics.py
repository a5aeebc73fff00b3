"""The connector's metrics, which vLLM carries from the scheduler to its server."""

from typing import Any, Self

from vllm.distributed.kv_transfer.kv_connector.v1.metrics import KVConnectorPromMetrics, KVConnectorStats

SHARING = "tensorkeel_sharing"
COUNTERS = {
    "tensorkeel_lookups": "Requests that were looked up in the shared cache.",
    "tensorkeel_lookup_seconds": "The time until every rank had answered those.",
    "tensorkeel_loaded_tokens": "Tokens that were to be loaded from it, and not computed.",
    "tensorkeel_failed_loads": "Loads that came to nothing.",
    "tensorkeel_saved_pages": "Pages that it has taken.",
    "tensorkeel_unsaved_pages": "Pages whose save failed or was shed.",
}


class Stats(KVConnectorStats):
    """The gauge's latest value if there is a new one, and what the counters have gained."""

    def reset(self) -> None:
        self.data.clear()

    def aggregate(self, other: KVConnectorStats) -> Self:
        for name, value in other.data.items():
            self.data[name] = value + (self.data.get(name, 0) if name in COUNTERS else 0)
        return self

    def reduce(self) -> dict[str, float]:
        return dict(self.data)

    def is_empty(self) -> bool:
        return not self.data


class Metrics(KVConnectorPromMetrics):
    """Those of each engine."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._gauge = self._gauge_cls(
            name=f"vllm:{SHARING}",
            documentation="1 if the engine uses the shared cache, and 0 with unknown weights or no node.",
            labelnames=self._labelnames,
            multiprocess_mode="mostrecent",
        )
        self._counters = {
            name: self._counter_cls(name=f"vllm:{name}", documentation=text, labelnames=self._labelnames)
            for name, text in COUNTERS.items()
        }

    def observe(self, transfer_stats_data: dict[str, float], engine_idx: int = 0) -> None:
        labels = self.per_engine_labelvalues[engine_idx]
        for name, value in transfer_stats_data.items():
            if name == SHARING:
                self._gauge.labels(*labels).set(value)
            else:
                self._counters[name].labels(*labels).inc(value)
