"""What training scripts do behind a best loss resumes, unless training may depend on it."""

import sys
import types

import pytest

from tests.state.test_restored_data import program  # noqa: F401

# ruff: noqa: F811

STAND_INS = (
    "azure boto3 clearml comet_ml dvclive huggingface_hub joblib matplotlib mlflow neptune onnx "
    "optuna orbax plotly ray requests sacrebleu sentry_sdk sklearn slack_sdk swanlab tqdm unknown"
)
STAND_IN = """
class Client:
    def __init__(self, *values, **keys): pass
    def __getattr__(self, name): return __getattr__(name)
    def __getitem__(self, key): return self
    def __setitem__(self, key, value): pass
    def __enter__(self): return self
    def __exit__(self, *error): pass
    def __call__(self, *values, **keys): return Client()
    def close(self): pass
def __getattr__(name):
    if name.startswith('__'): raise AttributeError(name)
    return Client()
"""


@pytest.fixture
def stand_ins(monkeypatch):
    """Puts one in place of each of those packages that a text names first in an import."""

    def install(text):
        for name in STAND_INS.split():
            if f"import {name}" in text or f"from {name} " in text:
                monkeypatch.setitem(sys.modules, name, module := types.ModuleType(name))
                exec(STAND_IN, vars(module))

    return install


TORCH = "import torch; model = state['model'] = torch.nn.Linear(2, 2)\n"
GPT = """
import torch, transformers as t
sizes = t.GPT2Config(vocab_size=9, n_positions=9, n_embd=2, n_layer=1, n_head=1)
model = state['model'] = t.GPT2LMHeadModel(sizes)
"""
WRAPS = "def timed(f):\n  {}\n  def g(*a): return f(*a)\n  return g\n@timed\ndef report(): {}"
FACTORY = """
def every(k):
    def wrap(f):
        def g(): return f()
        return g
    return wrap
@every(1)
def report(): {}
"""
MADE = "class A:\n  def __init__(self): {}\n  @classmethod\n  def new(cls): return cls()"
HOLDS = "class A:\n  def __init__(self): self.f = {}\n  def f(self): {}\na = A()"
LOGGER = """
import swanlab
class Log:
    def __init__(self, run): self.run = run
    def on_best(self, k): self.run.log({'k': k})
callbacks = [Log(swanlab.init())]
"""
CORRECT = {
    "a decorator": (WRAPS.format("", "print(1)"), "report()"),
    "wraps": (WRAPS.format("@functools.wraps(f)", "print(1)"), "report()"),
    "a decorator with arguments": (FACTORY.format("print(1)"), "report()"),
    "a class method": (MADE.format("pass"), "print(A.new())"),
    "a held builtin": ("class L(list): pass\na = L(); a.count = a.count", "a.count(1)"),
    "an item of jax": ("import jax; a = jax.numpy.zeros(9)", "a = a.at[n].set(1)"),
    "a held method": (HOLDS.format("self.f", "print(1)"), "a.f()"),
    "a wrapped method": (HOLDS.format("functools.wraps(self.f)(lambda: 1)", "print(1)"), "a.f()"),
    "keywords": ("def f(**k): k['log'](1)", "f(log=print)"),
    "callbacks": (LOGGER, "for each in callbacks: each.on_best(n)"),
    "mlflow": ("import mlflow", "mlflow.log_metric('a', n); mlflow.set_tag('best', n)"),
    "comet": ("import comet_ml; e = comet_ml.Experiment()", "e.set_step(n); e.log_model('a')"),
    "neptune": ("import neptune; r = neptune.init_run()", "r['a'] = n; r['b'].append(n)"),
    "clearml": ("from clearml import Task", "Task.current_task().upload_artifact('a', n)"),
    "boto3": ("import boto3; s3 = boto3.client('s3')", "s3.upload_file('a', 'b', 'c')"),
    "fsspec": ("import fsspec", "with fsspec.open('f', 'w') as f: f.write('a')"),
    "requests": ("import requests", "requests.post('a', json=n).raise_for_status()"),
    "the hub": ("from huggingface_hub import HfApi", "HfApi().upload_folder(folder_path='a')"),
    "matplotlib": ("from matplotlib import pyplot as p", "p.plot([n]); p.savefig('a'); p.close()"),
    "a metric": ("from sklearn import metrics", "print(metrics.f1_score([n], [n]))"),
    "a display": ("from sklearn import metrics", "metrics.ConfusionMatrixDisplay(n).plot()"),
    "joblib": ("import joblib", "joblib.dump(state, 'a')"),
    "orbax": ("import orbax; m = orbax.Manager()", "m.save(n); m.wait_until_finished()"),
    "onnx": ("import onnx", "onnx.checker.check_model(onnx.load('a'))"),
    "subprocess": ("import subprocess", "subprocess.run(['true'], check=True)"),
    "tqdm": ("import tqdm; bar = tqdm.tqdm()", "bar.set_postfix(best=n); tqdm.tqdm.write('a')"),
    "dvclive": ("from dvclive import Live; live = Live()", "live.log_metric(n); live.next_step()"),
    "slack": ("import slack_sdk; c = slack_sdk.WebClient()", "c.chat_postMessage(text=f'{n}')"),
    "a blob": (
        "import azure; top = azure.Client()\ndef up(k): b = top.blob(k); b.upload_blob('a')",
        "up(n)",
    ),
    "ray": ("from ray import train", "train.report({}, checkpoint=train.from_directory('a'))"),
    "optuna": ("import optuna; trial = optuna.create_study().ask()", "trial.report(best, n)"),
    "plotly": ("import plotly", "plotly.line(y=[n]).write_html('a')"),
    "a score": (
        "import sacrebleu\ndef bleu(): s = sacrebleu.corpus_bleu([]); return s.score",
        "print(f'{bleu()}')",
    ),
    "a span": ("import sentry_sdk as s; s.init()", "with s.start_span(): s.capture_message('a')"),
    "a late import": ("def tell(): import unknown; unknown.notify('a')", "tell()"),
    "a logger of one rank": (
        "import unknown; w = unknown.Writer() if state else None",
        "if w is not None: w.add_scalar('a', n)",
    ),
    "a writer that a base class makes later": (
        "class Base: w = None\nclass Own(Base):\n  def tell(self):\n"
        "    if self.w: self.w.add_scalar('a')",
        "Own().tell()",
    ),
    "a table of scores": ("import unknown", "k = {}; k['a'] = str(unknown.rouge(n)); print(k)"),
    "mail": ("import smtplib", "if n > 99: smtplib.SMTP().sendmail('a', 'b', 'c')"),
    "torch's export": (TORCH, "if n > 99: torch.onnx.export(model, torch.ones(2), 'a')"),
    "torch's script": (TORCH, "if n > 99: torch.jit.script(model).save('a')"),
    "torch's barrier": (TORCH, "if n > 99: torch.distributed.barrier()"),
    "transformers' saving": (GPT, "model.save_pretrained('a')"),
    "transformers' text": (GPT, "print(model.generate(torch.tensor([[1]]), max_length=2))"),
    "pandas": ("import pandas", "pandas.DataFrame([n]).to_csv('a')"),
}


@pytest.mark.parametrize("case", CORRECT)
def test_a_line_behind_the_best_loss_resumes(program, stand_ins, case):
    for library in ("torch", "transformers", "pandas", "jax"):
        if library in case:
            pytest.importorskip(library)
    before, line = CORRECT[case]
    stand_ins(before)
    inside = f"if -n < best:\n  best = -n\n  {line}\nsee(best)"
    program.write(before + "\nbest = 9", inside).assert_resumes()


def test_so_it_does_if_each_pass_logs_there_too(program, stand_ins):
    stand_ins(before := "import unknown; unknown.init(); x = 0")
    program.write(before, "x += 1; unknown.log(n); see(x)\nif x % 2: unknown.save()")
    program.assert_resumes()


C = "import ctypes; c = ctypes.CDLL(None)\n"
# What comes before the loop, behind the flag, and in each pass.
MISTAKEN = {
    "a decorator": (C + WRAPS.format("", "c.srand(1)"), "report()", ""),
    "a decorator with arguments": (C + FACTORY.format("c.srand(1)"), "report()", ""),
    "a class method": (C + MADE.format("c.srand(1)"), "A.new()", ""),
    "a held method": (C + HOLDS.format("self.f", "c.srand(1)"), "a.f()", ""),
    "a subclass": (
        C + MADE.format("pass") + "\nclass B(A):\n  def __init__(self): c.srand(1)",
        "B.new()",
        "",
    ),
    "keywords": (C + "def f(**k): k['log'](1)", "f(log=c.srand)", ""),
    "C's output": (C, "c.write(1, b'', 0)", ""),
    "a patch": ("", "unknown.patch_torch()", ""),
    "a setting": ("", "unknown.set_log_scale(2)", ""),
    "a setting that is printed": ("", "print(unknown.set_mode(2))", ""),
    "a result that is dropped": ("def f(): _ = unknown.limits(1)", "f()", ""),
    "a change to an argument": ("", "y.prune(state)", ""),
    "one in each pass": ("", "y.push(n)", "y.prune(state)"),
    "a read": ("", "y.push(n)", "see(y.sample())"),
    "an attribute": ("", "y.push(n)", "see(y.size)"),
    "a condition": ("", "y.push(n)", "if unknown.is_full(): see(n)"),
    "a result in the state": ("", "state['lr'] = len(str(y.report()))", ""),
    "one in its list": ("", "state['log'].append(str(y.report()))", ""),
    "one in its item": ("k = state['w']", "k[0] = len(str(y.report()))", ""),
    "one added in place": ("k = state['w']", "k += len(str(y.report()))", ""),
    "one that a function keeps": ("def log(*k): state['lr'] = len(k)", "log(y.draw())", ""),
    "a logarithm": ("", "np.log(len(str(y.draw())), out=state['w'])", ""),
    "a function's read": ("def f(): k = y.sample(); return k", "y.push(n)", "see(f())"),
    "a step function": ("def f(part): return y.sample()\ng = [f]", "y.push(n)", ""),
    "a buffer": ("", "y.push(n)", "s = io.StringIO(); s.write(str(y.size)); see(s.getvalue())"),
    "a print to one": ("s = io.StringIO()", "y.push(n)", "print(y.size, file=s); see(s.tell())"),
    "a dump to one": ("import json; s = io.StringIO()", "y.push(n)", "json.dump(str(y.size), s)"),
    "a thread": ("", "threading.Thread(target=unknown.patch_torch).start()", ""),
    "a layer": ("class A:\n  def forward(self): return y.sample()", "y.push(n)", ""),
    "another library's read": ("z = functools.partial(str, y)", "y.push(n)", "see(z())"),
}


@pytest.mark.parametrize("case", MISTAKEN)
def test_a_call_on_which_training_may_depend_is_named(program, stand_ins, case):
    before, line, each = MISTAKEN[case]
    stand_ins(before := f"import unknown; y = unknown.Client(); x = 0\n{before}")
    unsaved = program.write(before, f"if not x: {line}; x = 1\n{each}").run().carried.unsaved
    assert [name for name in unsaved if name.startswith("the effect of `")]


def test_so_is_a_patch_whose_result_is_printed(program, stand_ins):
    stand_ins(before := "import unknown; x = 0")
    run = program.write(before, "if not x: print(unknown.patch_torch()); x = 1").run()
    assert run.carried.unsaved


def test_a_callback_that_is_called_by_a_computed_name_leaves_nothing_unsaved(program):
    before = "class A:\n  def on_best(self): print(1)\na, x, event = A(), 0, 'best'"
    run = program.write(before, "if not x: getattr(a, 'on_' + event)(); x = 1").run()
    assert not run.carried.unsaved
