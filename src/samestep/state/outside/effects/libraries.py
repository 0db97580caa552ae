"""The libraries' calls that are known to leave nothing unseen on which training could depend.

Any other call may, unless `outlets.py` shows that the program only sends things to its library.
So a name that is missing here costs a refusal, and never a wrong result.
"""

import re
import sys

# They send things out of the process.
_OUTPUT = re.compile(
    r"(aim|boto3|botocore|bz2|clearml|comet_ml|concurrent|csv|fsspec|gzip|h5py|httpx|huggingface_hub"
    r"|imageio|io|joblib|json|logging|loguru|lzma|matplotlib|mlflow|neptune|orbax|pathlib|pickle|PIL"
    r"|pprint|requests|rich|safetensors|seaborn|shutil|sqlite3|structlog|subprocess|sys\.std...|tarfile"
    r"|tempfile|tensorboardX?|threading|torch\.(profiler|utils\.tensorboard)|tqdm|traceback|trackio"
    r"|urllib|wandb|warnings\.warn|yaml|zipfile|absl\.logging"
    r"|click|dvclive|prometheus_client|termcolor|typer)\b"
)
# A checkpoint has what they change, or each pass begins it afresh.
_KEPT = re.compile(
    r"(samestep|bisect|collections|heapq|queue|random|numpy\.random|os\.(environ|_Environ))\b"
    r"|jaxlib\..*\.ArrayImpl\.at\."
    r"|torch\.nn\.(functional|init|utils)\."
    r"|(numpy|sys|torch)\b.*\.(seterr|setrecursionlimit|manual_seed(_all)?|enable_\w+_sdp"
    r"|use_deterministic_algorithms"
    r"|set_(default_dtype|grad_enabled|num_threads|float32_matmul_precision))$"
)
# They return their results, but some of their functions are settings.
_COMPUTING = sys.stdlib_module_names - {"ctypes", "importlib"} | {
    *(
        "accelerate",
        "datasets",
        "einops",
        "evaluate",
        "flax",
        "jax",
        "jaxlib",
        "lightning",
        "numpy",
    ),
    *("omegaconf", "optax", "pandas", "peft", "polars", "psutil", "pyarrow", "pytorch_lightning"),
    *("scipy", "sklearn", "tabulate", "tiktoken", "tokenizers", "tomlkit", "torch", "torchaudio"),
    *("torchmetrics", "torchvision", "transformers", "trl"),
}
_SETTING = re.compile(
    r"_*(set(?!\w+1d)|enable|disable|patch|register|update(?!_bn)|use_)|\w*_set_"
    r"|(nice|umask|alarm|field_size_limit|stack_size|sched_setaffinity)$"
)
_WRITES = re.compile(
    r"(save|log|print|write|dump|to_|wait|reset_peak|assert_)\w*|\w+_|backward|chdir|chmod|close"
    r"|collect|copyto|empty_cache|_?exit|flush|fsync|kill|link|lseek|makedirs|mkdir|readv?|remove"
    r"|rename|replace|rmdir|sleep|symlink|synchronize|system|unlink|utime|block_until_ready|update_bn"
    r"|contribute|checkpoint|export|barrier"
)
# A method of an unknown library may change its arguments, or patch another library. These don't.
_VERBS = (
    "alert|check|dump|export|log|message|notify|plot|print|publish|push|record|report|save|send"
    "|show|track|upload|write"
)
SUMMARIES = re.compile(r"add_(figure|histogram|image|scalar|text)s?")  # TensorBoard's.
_SENDS = re.compile(
    rf"({_VERBS})([_A-Z]\w*)?|\w+_({_VERBS})|\w+Message|{SUMMARIES.pattern}"
    r"|close|finish|flush|gauge|init|login|post|savefig"
)
_MAY_GIVE_BACK = "concurrent", "sqlite3", "threading"
_RUNS_ANYTHING = "cffi", "cffi_backend", "eval", "exec", "import__"
# Of the calls that set something up, these return a number that stands for it,
GIVE_HANDLES = "open", "add_task"
# and these have a call that takes it down again.
UNDOES = {"addHandler": "removeHandler", "init": "finish", "start_run": "end_run"}


def is_harmless(name: str, *, is_used: bool) -> bool:
    """`name` is such as `torch.save` or `torch.optim.SGD().step`. `is_used` is about its result."""
    name, word = name.lstrip("_"), name.rpartition(".")[2]
    if _OUTPUT.match(name) or _KEPT.match(name):
        return True
    package = package_of(name)
    is_used |= package == "numpy"  # It may write into an argument, and the search sees that.
    return package in _COMPUTING and ("()" in name or only_computes(word, is_used=is_used))


def sets_up(name: str, word: str) -> bool:
    """Whether later passes need what this call leaves in the process, if only for their output."""
    lasting = "__enter__", "enter_context", "addHandler", "basicConfig", "add_task"
    is_a_run = (package_of(name), word) in (("wandb", "init"), ("mlflow", "start_run"))
    return word in lasting or is_a_run or name in ("os.open", "posix.open")


def package_of(name: str) -> str:
    return re.split(r"\W", name.lstrip("_"))[0]


def is_unknown(name: str) -> bool:
    known = _COMPUTING, sys.stdlib_module_names, _RUNS_ANYTHING
    return not (_KEPT.match(name) or any(package_of(name) in each for each in known))


def may_be_an_outlet(name: str) -> bool:
    word = name.rpartition(".")[2]
    return is_unknown(name) and word != "init" and not _SETTING.match(word)


def is_output(name: str, word: str) -> bool:
    """Whether a call only sends its arguments out. `word` is its last name in the source."""
    if _OUTPUT.match(name.lstrip("_")):
        return package_of(name) not in _MAY_GIVE_BACK
    if is_unknown(name):
        return bool(_SENDS.fullmatch(word)) and not _SETTING.match(word)
    return word.startswith("save")


def may_be_assigned(name: str) -> bool:
    """Whether an assignment to an attribute or an item of this is harmless."""
    return bool(_OUTPUT.match(name)) or name.startswith(("os.", "samestep."))


def only_computes(word: str, *, is_used: bool) -> bool:
    """Whether a function of this name is called for its result or its output."""
    return not _SETTING.match(word) and (is_used or bool(_WRITES.fullmatch(word)))
