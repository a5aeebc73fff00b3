"""A connector that is not ours."""

from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorBase_V1,
    KVConnectorMetadata,
    SupportsHMA,
)


class Nothing(KVConnectorMetadata):
    pass


class Stranger(KVConnectorBase_V1, SupportsHMA):
    """Greets and answers prefills as NIXL's does. It "loads" what it is asked to, by writing nothing."""

    def get_handshake_metadata(self):
        return "greeted"

    def set_xfer_handshake_metadata_pp_aware(self, metadata):
        (self._greeting,) = metadata.values()
        assert self._greeting == "greeted"

    def get_num_new_matched_tokens(self, request, num_computed_tokens):
        return (request.kv_transfer_params or {}).get("stranger_tokens", 0), False

    def request_finished(self, request, block_ids):
        is_asked = (request.kv_transfer_params or {}).get("do_remote_decode")
        return False, {"do_remote_prefill": True, "remote_engine_id": self._greeting} if is_asked else None

    def build_connector_meta(self, scheduler_output):
        return Nothing()

    def _ignore(self, *arguments, **options):
        pass

    request_finished_all_groups = request_finished
    update_state_after_alloc = start_load_kv = wait_for_layer_load = save_kv_layer = wait_for_save = _ignore
