"""The settings and variables of SGLang that are in effect. Each is in the namespace unless it is listed here.

A choice among kernels that compute the same, up to rounding, counts as harmless.
"""

import os
import re
from fnmatch import translate

from sglang.srt.environ import EnvField, Envs
from sglang.srt.runtime_context import get_context


def _any_of(*groups: str) -> re.Pattern[str]:
    return re.compile("|".join(translate(pattern) for group in groups for pattern in group.split()))


_HARMLESS_SETTINGS = _any_of(
    # Where it runs, and how it is reached.
    """device base_gpu_id gpu_id_step numa_node use_ray *watchdog_timeout sleep_on_idle custom_sigquit_handler
    gc_* host port *_port *_ib_device dist_* nnodes node_rank dp_size load_balance_method fastapi_root_path
    grpc_* sidecar* ssl_* enable_ssl_refresh *http2* enable_http_worker_reuseport *api_key served_model_name
    skip_server_warmup warmups checkpoint_* disaggregation_* decoupled_spec_* enable_pd_role_switch
    encoder_*urls encoder_transfer_backend enable_adaptive_dispatch_to_encoder enable_p2p_check
    enable_dp_attention_local_control_broadcast ep_join_* elastic_ep_* max_ep_size *_explicitly_set""",
    # What it reports.
    """log_* uvicorn_* crash_dump_folder *metric* bucket_* *_buckets decode_log_interval kv_events_config
    enable_request_time_stats_logging load_publish_endpoint load_snapshot_publish_interval enable_trace
    trace_modules otlp_* stat_loggers debug_tensor_dump_output_folder debug_tensor_dump_layers spec_trace_dir
    msprobe_dump_config enable_cache_report return_* enable_return_* aux_hidden_state_capture
    enable_layerwise_nvtx_marker expert_distribution_recorder_* expert_balancedness_report_mode""",
    # What comes before the tokens, or after the last layer.
    """*tokenizer* *chat_template* completion_template file_storage_path enable_response_store *thinking*
    reasoning_parser tool_* inkling2_tool_* *sampling* asr_* allow_auto_truncate stream_* *_streaming_*
    batch_notify_size constrained_json_* grammar_backend random_seed *watermark* *lm_head*
    enable_custom_logit_processor disable_normalize_embedding""",
    # When it computes what, and how much it keeps.
    """mem_fraction_static max_running_requests* max_queued_requests max_total_tokens chunked_prefill_size
    prefill_decode_interval* enable_dynamic_chunking max_prefill_tokens prefill_max_requests schedule*
    shortest_prefill_aging_factor *uniboost* *priority* retraction_policy swa_full_tokens_ratio
    swa_prefix_tails disable_chunked_prefix_cache disable_overlap_schedule num_continuous_decode_steps
    enable_mixed_chunk max_mamba_cache_size mamba_full_memory_ratio mamba_max_states_per_path
    int8_mamba_ckpt_size *prefill_delayer* min_free_slots_delay num_reserved_decode_tokens
    optimistic_prefill_attempts pp_max_micro_batch_size pp_async_batch_depth radix_eviction_policy*
    enable_session_radix_cache enable_hierarchical_cache hicache_host_memory_* hicache_ratio hicache_size
    hicache_write_policy hicache_io_backend hicache_storage_backend* hicache_storage_prefetch_*
    enable_memory_saver *_cpu_backup cpu_offload_gb offload_* ple_offload_dir max_*_loras
    device_lora_eviction_policy lora_drain_wait_threshold enable_lora_overlap_loading max_lora_*""",
    # How it fetches files and media.
    """download_dir model_checksum delete_ckpt_after_loading startup_weight_load_mode weight_loader_*
    remote_instance_* modelexpress_config weight_cache_* modelopt_checkpoint_save_path modelopt_export_path
    mm_*_worker_num allow*_media_* media_url_* mm_preprocess_cache_size_mb limit_mm_data_per_request
    mm_feature_transport enable_broadcast_mm_inputs_process""",
    # Kernels, graphs and collectives. A quantized cache is known by its attention backends all the same.
    """*attention_backend triton_attention_* *flashinfer_autotune* bf16_gemm_backend *cuda_graph*
    enable_cudagraph_gc *torch_compile* enable_nccl_nvls *symm_mem disable_custom_all_reduce enable_mscclpp
    pre_warm_nccl *allreduce_fusion* enable_*_batch_overlap tbo_token_distribution_threshold lora_backend""",
    # How it guesses. The model itself computes the keys of what it accepts.
    """speculative_algorithm speculative_num_* speculative_eagle_topk speculative_*_block_size
    speculative_accept_* speculative_use_* speculative_token_map speculative_attention_mode
    speculative_*_backend speculative_adaptive* speculative_ngram_* speculative_dspark_*_path
    speculative_boundary_reduction""",
)
# The namespace has what these lead to, such as the contents of files.
_NAMED_OTHERWISE = _any_of(
    """model_path revision weight_version load_format quantization_param_path decrypted_config_file
    modelopt_checkpoint_restore_path kt_weight_path kt_cpuinfer kt_threadpool_count dllm_algorithm_config
    enable_lora lora_paths lora_target_modules speculative_draft_model_* speculative_draft_load_format"""
)
_HARMLESS_VARIABLES = _any_of(
    # Where it runs, and how it is reached.
    """*_PORT *_PORT_BASE *_IP *_IP_NIC *_DIR *_SO_PATH *_API_KEY *TIMEOUT* *_WORKERS *_THREADS *_THREADS_BIND
    *NUMA* SGLANG_SET_CPU_AFFINITY SGLANG_DP_RANK SGLANG_RUN_ID SGLANG_IS_FIRST_RANK_ON_NODE SGLANG_RAY_*
    SGLANG_ONE_VISIBLE_DEVICE_PER_PROCESS SGLANG_SKIP_*_CHECK SGLANG_BLOCK_NONZERO_RANK_CHILDREN
    SGLANG_DISTRIBUTED_* SGLANG_ZMQ_* SGLANG_USE_PICKLE_IPC SGLANG_USE_MESSAGE_QUEUE_BROADCASTER
    SGLANG_DISAGG* SGLANG_MOONCAKE_[!E]* MOONCAKE_* ASCEND_NPU_PHY_ID ASCEND_MF_* SGLANG_ZBAL_*
    SGLANG_OLLAMA_* SGLANG_EXA_* SGLANG_ENABLE_REQUEST_* *_HEALTH_* DISABLE_OPENAPI_DOC HF_HUB_*
    SGLANG_USE_MODELSCOPE SGLANG_HF_CACHE_READ_ONLY SGLANG_WEIGHT_CACHE_* SGLANG_IS_IN_CI* IS_H200
    SGLANG_USE_CPU_ENGINE *_ARCH_LIST FLASHINFER_WORKSPACE_BASE""",
    # SGLang reads none of these. Kubernetes sets them for a service of that name, and images for themselves.
    "*_SERVICE_HOST *_SERVICE_PORT_* *_PORT_[0-9]* SGLANG_BUILD_* SGLANG_IMAGE_TAG FLASHINFER_VERSION",
    # What it reports.
    """SGLANG_LOG_* SGLANG_LOGGING_* *_LOG_LEVEL *_DEBUG_LOG SGLANG_PROFILE_* SGLANG_TRACE_* SGLANG_OTLP_*
    *_NVTX_* *_METRICS* *_COREDUMP* *_BEFORE_CRASH SGLANG_RECORD_STEP_TIME SGLANG_ROLE_NAMESPACES*
    SGLANG_ENABLE_*_CHECK*""",
    # What comes before the tokens, or after the last layer.
    """*_REASONING_EFFORT *_THINK* SGLANG_TOOL_* *_UNKNOWN_TOOLS SGLANG_GRAMMAR_* *LOGPROB* *TOKENIZER*
    SGLANG_PARALLEL_PROMPT_ENCODE* SGLANG_FORCE_STREAM_INTERVAL""",
    # When it computes or compiles what, and how much it keeps.
    """SGLANG_SCHEDULER_* *_NEW_TOKEN* SGLANG_RETRACT_* SGLANG_EMPTY_CACHE_INTERVAL SGLANG_HICACHE_*
    SGLANG_HUGEPAGE_* *_CACHE_SIZE_MB *_CACHE_MB *_WORKSPACE_SIZE SGLANG_SYMM_MEM_* SGLANG_JIT_*
    SGLANG_CHUNKED_PREFIX_CACHE_THRESHOLD *_TORCH_COMPILE*""",
)
# SGLang and its kernels read these without declaring them.
_UNDECLARED_VARIABLES = _any_of(
    """SGLANG_* AITER_* ASCEND_USE_* FLASHINFER_* MINIMAX_NPU_* MUSE_* ROCM_QUICK_REDUCE_* TRTLLM_* CK_MOE
    DG_USE_FP8_COMBINE VIDEO_MAX_PIXELS XHS_VIDEO_JPEG_QUALITY"""
)


def in_effect() -> dict[str, object]:
    """All that may decide a page. A setting that a later SGLang adds is among them."""
    settings = get_context().resolved_server_args_dict()
    return {
        "settings": {
            name: sorted(value) if isinstance(value, set | frozenset) else value
            for name, value in settings.items()
            if value is not None and names_setting(name)
        },
        "variables": {name: value for name, value in os.environ.items() if names_variable(name)},
    }


def names_setting(name: str) -> bool:
    """Whether the namespace has its value."""
    return not _HARMLESS_SETTINGS.match(name) and not _NAMED_OTHERWISE.match(name)


def names_variable(name: str) -> bool:
    """Whether the namespace has its value."""
    is_read = isinstance(vars(Envs).get(name), EnvField) or _UNDECLARED_VARIABLES.match(name)
    return bool(is_read) and not _HARMLESS_VARIABLES.match(name)
