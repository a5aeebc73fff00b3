"""A trainer's own extension of vLLM's workers, which changes weights without any of vLLM's calls."""


class Meddler:
    def negate_a_norm(self):
        self.get_model().model.layers[0].input_layernorm.weight.data.neg_()

    def negate_the_rotary_table(self):
        self.get_model().model.layers[0].self_attn.rotary_emb.cos_sin_cache.data.neg_()

    def spoil_the_next_reload(self):
        """As vLLM's own does to Qwen3's experts on some processors: all are filled, and some wrongly."""
        runner = self.model_runner

        def reload_and_spoil(*arguments, **options):
            del runner.reload_weights
            runner.reload_weights(*arguments, **options)
            self.negate_a_norm()

        runner.reload_weights = reload_and_spoil

    def write_during_steps(self):
        """It takes the write back each time, so no look between two steps could see it."""
        step = self.model_runner.execute_model

        def disturbed(*arguments, **options):
            self.negate_a_norm()
            outcome = step(*arguments, **options)
            self.negate_a_norm()
            return outcome

        self.model_runner.execute_model = disturbed
