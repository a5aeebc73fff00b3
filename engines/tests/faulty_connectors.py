"""Connectors that fail, stall or can be looked into."""

import hashlib
import sys
import threading
import time
from collections import Counter
from pathlib import Path
from threading import Event

import torch
from tensorkeel.engines.vllm import scheduler
from tensorkeel.engines.vllm.connector import TensorkeelConnector


class Failing(TensorkeelConnector):
    """Its loads go wrong half way, as a failing device's would."""

    def register_kv_caches(self, kv_caches):
        super().register_kv_caches(kv_caches)
        pages = self._worker._pages

        def load_garbage(group, blocks, ids, *rest):
            for view in pages._groups[group]:
                like = view[ids]
                view[ids] = torch.randn(like.nbytes // 4).view(like.dtype).view(like.shape)
            raise OSError("the load failed")

        pages.load = load_garbage


class FailingSilently(Failing):
    """The control: it runs on what the failed load left, and saves the result."""

    def get_transfer_results(self, finished_req_ids):
        results = super().get_transfer_results(finished_req_ids)
        results.failed_recving.clear()
        return results


class Gated(TensorkeelConnector):
    """Saves only as many blocks of a request as the file ``gate`` says, and the rest when it says more.

    Each save takes a while, as that of a large model would.
    """

    def register_kv_caches(self, kv_caches):
        super().register_kv_caches(kv_caches)
        save, gate = self._worker._save, Path(self._kv_transfer_config.kv_connector_extra_config["gate"])

        def save_when_let(context, order, after):
            while order.first >= int(gate.read_text() or 0):
                time.sleep(0.01)
            time.sleep(0.3)
            save(context, order, after)

        self._worker._save = save_when_let


class Slow(TensorkeelConnector):
    """Each load and save holds its pages for a while, as that of a large model would."""

    def register_kv_caches(self, kv_caches):
        super().register_kv_caches(kv_caches)

        def slowed(copy):
            return lambda *arguments: time.sleep(0.3) or copy(*arguments)

        pages = self._worker._pages
        pages.load, pages.read = slowed(pages.load), slowed(pages.read)


class Held(TensorkeelConnector):
    """Its first load goes on only when a reset waits for it."""

    def register_kv_caches(self, kv_caches):
        super().register_kv_caches(kv_caches)
        load, self._is_holding, self._is_let = self._worker._pages.load, Event(), Event()

        def load_when_let(*arguments):
            self._is_holding.set()
            print("holds a load", flush=True)
            self._is_let.wait()
            return load(*arguments)

        self._worker._pages.load = load_when_let

    def settle_worker(self, saves):
        if self._is_holding.is_set():
            self._is_let.set()
        return super().settle_worker(saves)


class Watched(TensorkeelConnector):
    """Logs how many blocks each copy takes to the pages, and how many its load then still lacks."""

    def register_kv_caches(self, kv_caches):
        super().register_kv_caches(kv_caches)
        pages = self._worker._pages
        load, transfer, current = pages.load, self._worker._load, threading.local()

        def count_and_transfer(order, held, after):
            current.lacking = len(order.pages)
            transfer(order, held, after)

        def load_and_log(group, blocks, ids, *rest):
            load(group, blocks, ids, *rest)
            current.lacking = max(0, current.lacking - len(blocks))
            sys.stderr.write(f"copied {len(blocks)} blocks, and {current.lacking} are to come\n")

        pages.load, self._worker._load = load_and_log, count_and_transfer


class Inspected(TensorkeelConnector):
    """Shares although prefix caching is off, and logs a digest of each page that a rank computes or loads."""

    def _obstacle(self):
        return None

    def register_kv_caches(self, kv_caches):
        super().register_kv_caches(kv_caches)
        self._caches = kv_caches

    def wait_for_save(self):
        for save in self._get_connector_metadata().saves:
            self._log("computed", save.pages)
        super().wait_for_save()

    def start_load_kv(self, forward_context, **options):
        for load in self._get_connector_metadata().loads:
            if load.pages:
                self._loading = load.pages
        super().start_load_kv(forward_context, **options)

    def get_transfer_results(self, finished_req_ids):
        results = super().get_transfer_results(finished_req_ids)
        if results.finished_recving:
            self._log("loaded", self._loading)
        return results

    def _log(self, what, pages):
        rank = self._vllm_config.parallel_config.rank
        for page in pages:
            data = torch.stack([cache[page] for cache in self._caches.values()]).view(torch.uint8)
            sys.stderr.write(f"rank {rank} {what} {hashlib.sha256(data.numpy()).hexdigest()}\n")


class Forgetful(TensorkeelConnector):
    """Its last rank leaves out its first save, as if it alone had found the node down."""

    def register_kv_caches(self, kv_caches):
        super().register_kv_caches(kv_caches)
        save = self._worker._save

        def save_but_the_first(context, order, after):
            save(context, order if order.number else order._replace(pages=[]), after)

        if self._vllm_config.parallel_config.rank == 1:
            self._worker._save = save_but_the_first


class Counted(TensorkeelConnector):
    """Logs how often vLLM had to pass over each request. A busy machine does not exhaust its patience."""

    def bind_kv_cache_manager(self, kv_cache_manager):
        scheduler.PATIENCE_S = self._kv_transfer_config.kv_connector_extra_config.get("patience", 60)
        self._passed_over = Counter()
        super().bind_kv_cache_manager(kv_cache_manager)

    def get_num_new_matched_tokens(self, request, num_computed_tokens):
        answer = super().get_num_new_matched_tokens(request, num_computed_tokens)
        if answer[0] is None:
            self._passed_over[request.request_id] += 1
        else:
            sys.stderr.write(f"a lookup took {self._passed_over[request.request_id]} steps\n")
        return answer


class CountedAfar(Counted):
    """Its second rank's socket is not on the scheduler's host."""

    def greeting(self):
        greeting = super().greeting()
        greeting.line += "-elsewhere" * self._vllm_config.parallel_config.rank
        return greeting


class Steered(TensorkeelConnector):
    """Goes by requests' names.

    The first load of a "hold" waits for a reset, or until a "release" runs. That of a "fail" then fails.
    """

    def build_connector_meta(self, scheduler_output):
        orders = super().build_connector_meta(scheduler_output)
        orders.releases = any("release" in name for name in scheduler_output.num_scheduled_tokens)
        return orders

    def register_kv_caches(self, kv_caches):
        super().register_kv_caches(kv_caches)
        worker, self._gates = self._worker, {}
        load = worker._load

        def load_when_let(order, held, after):
            if "hold" in order.request_id and order.request_id not in self._gates:
                gate = self._gates[order.request_id] = Event()
                sys.stderr.write("holds a load\n")
                gate.wait()
                if "fail" in order.request_id:
                    return worker._loaded.put((order, False))
            load(order, held, after)
            sys.stderr.write("ended a load\n")

        worker._load = load_when_let

    def start_load_kv(self, forward_context, **options):
        if self._get_connector_metadata().releases:
            self._release()
        super().start_load_kv(forward_context, **options)

    def settle_worker(self, saves):
        self._release()
        return super().settle_worker(saves)

    def _release(self):
        for gate in list(self._gates.values()):
            gate.set()
