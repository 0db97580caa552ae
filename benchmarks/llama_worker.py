"""`adamw_worker.py` with a Llama of 134.5 million parameters, whose state takes 1,540 MiB."""

import torch
import transformers
from adamw_worker import parser, train

VOCABULARY, TOKENS = 49152, 64


def random_llama() -> torch.nn.Module:
    """It has the shape of SmolLM2-135M."""
    config = transformers.LlamaConfig(
        vocab_size=VOCABULARY,
        hidden_size=576,
        intermediate_size=1536,
        num_hidden_layers=30,
        num_attention_heads=9,
        num_key_value_heads=3,
        tie_word_embeddings=True,
    )
    return transformers.LlamaForCausalLM(config)


def loss(model: torch.nn.Module) -> torch.Tensor:
    tokens = torch.randint(VOCABULARY, (1, TOKENS))
    return model(input_ids=tokens, labels=tokens).loss


if __name__ == "__main__":
    own = parser()
    own.add_argument("--weights", help="a hub name or a folder; without it they are drawn afresh")
    given = own.parse_args()
    torch.manual_seed(0)
    transformers.logging.disable_progress_bar()
    if given.weights:
        llama = transformers.AutoModelForCausalLM.from_pretrained(given.weights, dtype="float32")
    else:
        llama = random_llama()
    train(llama.train(), loss, given)
