# SGLang's stages with other layers had one namespace

**How it showed.** With `SGLANG_PP_LAYER_PARTITION` at `15,15,15,16` and at `14,15,16,16`, the second stage has layers 15 to 29 or 14 to 28, and had one namespace. The collision was shown without an engine.

**Found by.** A reading of SGLang's source against the adapter.

**Cause.** The namespace had the stage's number and its page's size. Those tell the layers of the first and the last stage, and of no other.

**Fix.** A middle stage's namespace has its pool's first layer, and the partition. The first layer alone seemed enough, but several of SGLang's pools set it to 0.
Naming the layers in every namespace would have cost every user's stored cache, for a case that needs three stages.

**The rest of the kind**, from SGLang's settings and variables. Each is named only where it is set (`sglang_variations.py`).

- For a quantized cache, the GPU's capability and the attention's kernels. The two kinds of fp8 were told apart already, by the pool's dtype. This is a precaution: no two kernels were shown to disagree.
- AITER's `vectorized_5d` and Ascend's NZ order, which SGLang's own tag for a page's format leaves out.
- The grid of the unified layout, and the sharding of a cache among context-parallel ranks.
- Layers that variables exempt from quantization, skipped softmax, how pictures are resized, and a diffusion model's settings.
- A draft's weights, quantization and cache dtype, since SGLang may pack its layers into the model's pages.

**Test.** `test_sglang_identity.py`, without engines. One test pins the namespace that the last release gives an ordinary engine.

**Cost.** Middle stages, quantized caches and engines with those settings miss their stored caches once.
