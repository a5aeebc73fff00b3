"""A trainer's own extension of vLLM's workers, which changes weights without any of vLLM's calls."""

from threading import Thread


class Meddler:
    def negate_a_norm(self):
        self.get_model().model.layers[0].input_layernorm.weight.data.neg_()

    def negate_the_rotary_table(self):
        self.get_model().model.layers[0].self_attn.rotary_emb.cos_sin_cache.data.neg_()

    def negate_an_epsilon(self):
        self.get_model().model.layers[0].input_layernorm.variance_epsilon *= -1

    def negate_a_kernels_scale(self):
        self.get_model().model.layers[0].self_attn.attn.impl.scale *= -1

    def patch_or_restore_a_class(self):
        kind = type(self.get_model().model.layers[0].mlp)
        if forward := vars(self).pop("forward", None):
            kind.forward = forward
        else:
            self.forward = kind.forward
            kind.forward = lambda *given: -self.forward(*given)

    def add_or_remove_a_hook(self):
        if hook := vars(self).pop("hook", None):
            return hook.remove()
        self.hook = self.get_model().model.layers[0].mlp.register_forward_hook(lambda *given: -given[-1])

    def spoil_the_next_reload(self):
        """As vLLM's own does to Qwen3's experts on some processors: all are filled, and some wrongly."""
        runner = self.model_runner

        def reload_and_spoil(*arguments, **options):
            del runner.reload_weights
            runner.reload_weights(*arguments, **options)
            self.negate_a_norm()

        runner.reload_weights = reload_and_spoil

    def negate_a_norm_when_told(self, pipe):
        """From a thread, as soon as somebody opens ``pipe``. It closes that afterwards."""

        def wait_and_negate():
            with open(pipe, "wb"):
                self.negate_a_norm()

        Thread(target=wait_and_negate, daemon=True).start()
