"""The tutorial's model, which both training and export build."""

from transformers import LlamaConfig, LlamaForCausalLM


def small_llama():
    config = LlamaConfig(
        vocab_size=2048,
        hidden_size=64,
        intermediate_size=256,
        num_hidden_layers=2,
        num_attention_heads=4,
        bos_token_id=0,
        eos_token_id=0,
    )
    return LlamaForCausalLM(config)
