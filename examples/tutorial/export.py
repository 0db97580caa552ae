import sys

from llama import small_llama
from transformers import PreTrainedTokenizerFast

import samestep

run, folder = sys.argv[1:]
model = small_llama()
model.load_state_dict(samestep.load_state(run, "best")["model"])
model.save_pretrained(folder)
PreTrainedTokenizerFast(tokenizer_file="tokenizer.json", eos_token="<end>").save_pretrained(folder)
