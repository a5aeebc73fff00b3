"""A trainer's own extension of vLLM's workers, which changes weights without any of vLLM's calls."""


class Meddler:
    def negate_a_norm(self):
        self.get_model().model.layers[0].input_layernorm.weight.data.neg_()
