"""The gauge ``vllm:tensorkeel_sharing``, which vLLM carries from the scheduler to its server."""

from typing import Any, Self

from vllm.distributed.kv_transfer.kv_connector.v1.metrics import KVConnectorPromMetrics, KVConnectorStats

SHARING = "tensorkeel_sharing"


class Stats(KVConnectorStats):
    """The latest value, if there is a new one."""

    def reset(self) -> None:
        self.data.clear()

    def aggregate(self, other: KVConnectorStats) -> Self:
        self.data.update(other.data)
        return self

    def reduce(self) -> dict[str, int]:
        return dict(self.data)

    def is_empty(self) -> bool:
        return not self.data


class Metrics(KVConnectorPromMetrics):
    """The gauge of each engine."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._gauge = self._gauge_cls(
            name=f"vllm:{SHARING}",
            documentation="1 if the engine uses the shared cache, and 0 if not, as with unknown weights.",
            labelnames=self._labelnames,
            multiprocess_mode="mostrecent",
        )

    def observe(self, transfer_stats_data: dict[str, int], engine_idx: int = 0) -> None:
        self._gauge.labels(*self.per_engine_labelvalues[engine_idx]).set(transfer_stats_data[SHARING])
