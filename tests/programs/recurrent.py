"""An LSTM with tied weights and a mask that is cached by length. Tokens weight the loss."""

import torch
import trial
from torch import nn

import samestep


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.embed, self.out = nn.Embedding(50, 8), nn.Linear(8, 50)
        self.out.weight = self.embed.weight
        self.lstm = nn.LSTM(8, 8, 2, dropout=0.1, batch_first=True)
        self.block = nn.TransformerEncoderLayer(8, 2, 16, batch_first=True)
        self.mask = None

    def forward(self, tokens):
        if self.mask is None or len(self.mask) != tokens.shape[1]:
            self.mask = nn.Transformer.generate_square_subsequent_mask(tokens.shape[1])
        self.lstm.flatten_parameters()
        hidden, self.last = self.lstm(self.embed(tokens))
        return self.out(self.block(hidden, self.mask))


torch.manual_seed(0)
model = Model()
optimizer = torch.optim.ASGD(model.parameters(), 0.1, t0=5)


def loss(part):
    tokens = torch.from_numpy(trial.TOKENS[part.ids, : 5 + part.ids[0] % 7])
    mean = nn.functional.cross_entropy(model(tokens[:, :-1]).transpose(1, 2), tokens[:, 1:])
    return mean, tokens[:, 1:].numel()


with samestep.join(trial.DATA, state={"model": model, "optimizer": optimizer}, **trial.JOB) as job:
    for step, _ in samestep.torch.backward(job, model, loss):
        trial.maybe_die(step)
        optimizer.step()
trial.report(job, model)
