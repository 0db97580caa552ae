"""Finds, in the program's source, every place that may ask its loop for a step.

A *lead* is a value by which the program can come to a step. Each is followed from where it is made,
through variables, attributes, containers, arguments and results. Attributes that share a name count
as one, and a container counts as its items, so a doubt only adds places. If a library may keep a
lead, and use it at any time, the answer is that nobody knows.
"""

import ast
import builtins
import re
from collections import defaultdict
from collections.abc import Iterator
from enum import Enum, auto
from pathlib import PurePath

from samestep.worker.skipping.files import Definition, File, Files, Function, Hidden, end_of

_OF_TORCH = "samestep.torch.train", "samestep.torch.backward"
_Comprehension = ast.ListComp | ast.SetComp | ast.DictComp
_Display = ast.Tuple | ast.List | ast.Set | ast.Dict | _Comprehension | ast.GeneratorExp
_Test = ast.Expr | ast.If | ast.While | ast.Assert | ast.UnaryOp | ast.FormattedValue
# The names of libraries' functions that call nothing which they are given,
_SENDS = re.compile(r"(print|save|dump|log|write|export|upload|to_)\w*|init|info|state_dict|len")
# that may call it after they have returned,
_DEFERS = re.compile(r"Thread|Timer|submit|\w+_async|callback|call_\w+")
# that take an attribute by a text,
_REFLECTS = "getattr", "vars", "methodcaller", "attrgetter", "getmembers", "Fire"
# and that give any variable.
_OPENS_SCOPE = "globals", "locals", "eval", "exec"
_RUNS_TEXT = "run", "runctx", "timeit", "repeat"
_ONLY_FIND = "getattr", "vars", "globals", "locals"  # The others may call what they find.


class _Value(Enum):
    LOOP = auto()  # Or an iterator that wraps it.
    LOOPS = auto()  # Something that holds one.


class _Owner(Enum):
    """A lead may be one of its attributes."""

    OBJECT = auto()  # Or its class.
    MODULE = auto()


_Lead = _Value | _Owner | Function
_Spot = tuple[File, ast.AST]


class Sites:
    """It fills the `for_lines`, `asks` and `runs` of the files, or raises `Hidden`.

    `running` has the path and name of all code that has led to `join`.
    """

    def __init__(self, files: Files, running: set[tuple[str, str]]) -> None:
        self._files, self._running = files, running
        self._modules = {x for path in files.texts for x in PurePath(path[:-3]).parts[-2:]}
        self._todo: list[tuple[File, ast.AST, _Lead]] = []
        self._leads: dict[ast.AST, set[_Lead]] = defaultdict(set)  # What each expression may be.
        self._results: dict[Function, set[_Lead]] = defaultdict(set)
        self._calls: dict[Function, set[_Spot]] = defaultdict(set)
        self._globals: dict[str, set[_Lead]] = defaultdict(set)
        self._named: dict[Function, File] = {}  # The functions that are leads.
        self._unread: set[Function] = set()
        self._chosen: dict[_Owner, set[_Spot]] = defaultdict(set)  # Any attribute of such a one.
        self._owned: set[tuple[File, ast.Attribute]] = set()
        for file in files.matching(r"map_reduce|\.steps\(|samestep"):
            made = [*file.reads["map_reduce"], *filter(file.call_of, file.reads["steps"])]
            for name in "train", "backward":
                made += (each for each in file.reads[name] if file.dotted(each) in _OF_TORCH)
            for call in map(file.call_of, made):
                if call is None:
                    raise Hidden
                self._ask(file, call, _Value.LOOP)
        known = -1
        while self._todo or known < len(self._named):
            while self._todo:
                self._follow(*self._todo.pop())
            known = len(self._named)
            self._follow_texts()
        if self._unread:
            raise Hidden
        # Only inside one of these can a call turn out never to reach the loop.
        deciding = (x for path, x in files.texts.items() if path in files.parsed or b"xit" in x)
        self.functions = {name.decode() for x in deciding for name in re.findall(rb"def (\w+)", x)}

    def _add(self, file: File, node: ast.AST, lead: _Lead) -> None:
        if lead not in self._leads[node]:
            self._leads[node].add(lead)
            self._todo.append((file, node, lead))

    def _follow(self, file: File, node: ast.AST, lead: _Lead) -> None:
        """Takes it from an expression to whatever gets that one's value."""
        match parent := file.parents[node]:
            case ast.Call(callee) if callee is node:
                self._call(file, parent, lead)
            case ast.Call(callee):
                self._give(file, callee, parent, node, lead)
            case ast.Attribute():
                self._take_attribute(file, parent, lead)
            case ast.For(target) | ast.comprehension(target):
                self._iterate(file, parent, target, lead)
            case ast.Assign(targets):
                for target in targets:
                    self._bind(file, target, lead)
            case (
                ast.AugAssign(target)
                | ast.AnnAssign(target)
                | ast.withitem(_, ast.expr() as target)
            ):
                self._bind(file, target, lead)
            case ast.NamedExpr(target):
                self._bind(file, target, lead)
                self._add(file, parent, lead)
            case ast.Return() | ast.YieldFrom() | ast.Lambda():
                self._return(file, file.scope(node), lead)
            case ast.Yield():
                self._return(file, file.scope(node), _held(lead))
            case ast.arguments():
                for each in _parameters(parent):
                    self._bind_name(file, each, each.arg, lead)
            case ast.ClassDef(bases=bases) if node in bases:
                self._bind_definition(file, parent, lead)
            case ast.Starred() if (
                lead is _Value.LOOP and type(file.parents[parent]) is not ast.Call
            ):
                raise Hidden
            case ast.Compare(_, tests) if {ast.In, ast.NotIn} & {*map(type, tests)}:
                if lead is _Value.LOOP:
                    raise Hidden
            case ast.keyword() | ast.Starred() | ast.IfExp() | ast.BoolOp() | ast.BinOp():
                self._add(file, parent, lead)
            case ast.Subscript(ctx=ast.Load()) | ast.JoinedStr():
                self._add(file, parent, lead)
            case ast.Tuple(items) if paired := _paired(file.parents[parent], items):
                self._bind(file, paired[node], lead)
            case _ if isinstance(parent, _Display):
                self._add(file, parent, _held(lead))
            case ast.Compare() | ast.Subscript() | ast.withitem() | ast.arg() | ast.Raise():
                pass
            case _ if type(lead) is not _Owner and not isinstance(parent, _Test | Definition):
                raise Hidden

    def _ask(self, file: File, call: ast.expr, lead: _Lead) -> None:
        """A library's call has the lead. It may use it, and may return it."""
        self._add(file, call, lead)
        if type(lead) is not _Owner:
            file.asks.add(end_of(call))
            self._has_site(file, call, is_sure=lead is _Value.LOOP)

    def _call(self, file: File, call: ast.Call, lead: _Lead) -> None:
        if isinstance(lead, Enum):
            self._ask(file, call, lead)
        elif (file, call) not in self._calls[lead]:
            self._calls[lead].add((file, call))
            file.runs.add(end_of(call))
            self._has_site(file, call)
            for each in self._results[lead]:
                self._add(file, call, each)

    def _take_attribute(self, file: File, node: ast.Attribute, lead: _Lead) -> None:
        if type(lead) is _Owner:
            self._owned.add((file, node))
            self._chosen[lead].update(
                [(file, node)] * (node.attr in ("__dict__", "__getattribute__"))
            )
        if node.attr in ("__call__", "__wrapped__", "__class__", "__next__"):
            self._add(file, node, lead)
        elif (call := file.call_of(node)) and not _SENDS.fullmatch(node.attr):
            self._ask(file, call, lead)
        elif not call and lead in (_Value.LOOP, _Value.LOOPS) and type(node.ctx) is ast.Load:
            self._add(file, node, lead)

    def _iterate(self, file: File, head: ast.AST, target: ast.expr, lead: _Lead) -> None:
        if lead is not _Value.LOOP:
            self._bind(file, target, lead)
        if lead in (_Value.LOOP, _Value.LOOPS):
            first, last = (head, head.iter) if type(head) is ast.For else [file.parents[head]] * 2
            file.for_lines.update(range(vars(first)["lineno"], vars(last)["end_lineno"] + 1))
            self._has_site(file, head)

    def _give(
        self, file: File, callee: ast.expr, call: ast.Call | None, given: ast.AST, lead: _Lead
    ) -> bool:
        """With no `call`, the callee is a decorator. Returns whether the program's code gets it."""
        word, is_taken = file.word(callee), False
        own = list(self._callees(file, callee))
        for home, function in own:
            for each in _takers(home, function, call, given):
                is_taken |= self._bind_name(
                    home, each, each.arg, _held(lead, each in _rest(function))
                )
        is_plain = bool(own) and not any(function.decorator_list for _, function in own)
        if is_plain and (type(callee) is not ast.Attribute or file.is_imported(callee)):
            return is_taken
        if type(lead) is _Owner and call:
            is_fixed = word == "getattr" and all(type(x) is ast.Constant for x in call.args[1:2])
            if not (is_fixed or {*map(file.word, ast.walk(callee))}.isdisjoint(_REFLECTS)):
                self._chosen[lead].add((file, call))
            self._add(file, call, lead)
        elif lead is _Value.LOOP or not _SENDS.fullmatch(word):
            is_taken |= self._give_to_library(file, callee, call, lead, is_certain=not own)
            for name in () if own else _fields(given, self._files.definitions(word)):
                self._bind_attribute(name, lead)
        return is_taken

    def _give_to_library(
        self, file: File, callee: ast.expr, call: ast.Call | None, lead: _Lead, *, is_certain: bool
    ) -> bool:
        method, word = getattr(callee, "func", callee), file.word(callee)
        has_owner = type(method) is ast.Attribute and not self._is_librarys(file, method)
        is_dropped = call and type(file.parents[call]) is ast.Expr
        uses_it_up = word in ("run", "deque") or (word in vars(builtins) and word != "setattr")
        if is_certain and (
            _DEFERS.fullmatch(word) or (is_dropped and not (has_owner or uses_it_up))
        ):
            raise Hidden
        if call and (word, lead) == ("next", _Value.LOOP):
            file.asks.add(end_of(call))
            self._has_site(file, call)
        elif call:
            self._ask(file, call, _held(lead, word in ("dict", "SimpleNamespace")))
        return has_owner and is_certain and self._bind(file, vars(method)["value"], _held(lead))

    def _is_librarys(self, file: File, node: ast.expr) -> bool:
        return file.is_imported(node) and self._modules.isdisjoint(
            file.dotted(node).split(".")[:-1]
        )

    def _callees(self, file: File, callee: ast.expr) -> Iterator[tuple[File, ast.FunctionDef]]:
        """The program's functions of that name, or those inside the one that has returned it."""
        named = getattr(callee, "func", callee)
        found = [] if self._is_librarys(file, named) else self._files.definitions(file.word(named))
        for home, each in found:
            inner = [x for x in each.body if type(x) is ast.FunctionDef]
            if named is not callee:
                yield from ((home, x) for x in inner)
            elif type(each) is ast.FunctionDef:
                yield home, each
            else:
                yield from ((home, x) for x in inner if x.name == "__init__")

    def _bind(self, file: File, target: ast.expr, lead: _Lead) -> bool:
        """Each `_bind` returns whether anything reads that place."""
        match target:
            case ast.Name(name):
                is_read = self._bind_name(file, target, name, lead)
            case ast.Attribute(owner, name):
                is_read = self._bind_attribute(name, lead)
                if not is_read and type(lead) is not _Owner:  # A library's object has it.
                    if file.word(owner) == "self" or self._is_librarys(file, target):
                        raise Hidden
                    is_read = self._bind(file, owner, _held(lead))
            case ast.Subscript(inner) | ast.Starred(inner) | ast.Call(ast.Attribute(inner)):
                is_read = self._bind(file, inner, _held(lead))
            case ast.Tuple(items) | ast.List(items) if lead is not _Value.LOOP:
                is_read = sum(self._bind(file, each, lead) for each in items) > 0
            case ast.Tuple() | ast.List():
                raise Hidden
            case _:
                is_read = False
        return is_read

    def _bind_name(self, file: File, node: ast.AST, name: str, lead: _Lead) -> bool:
        outer = next(
            x for x in file.around(node) if isinstance(x, Function | Definition | ast.Module)
        )
        home, is_read = file.home_of(name, node), False
        if type(outer) is ast.ClassDef:
            is_read = self._bind_attribute(name, lead)
        elif home is file.tree:
            self._globals[name].add(lead)
        reads = (
            self._files.reads(name) if home is file.tree else ((file, x) for x in file.reads[name])
        )
        for other, read in reads:
            if _means(other, read, name, home):
                self._read(other, read, lead)
                is_read = True
        return is_read

    def _bind_attribute(self, name: str, lead: _Lead) -> bool:
        reads = [(file, x) for file, x in self._files.reads(name) if type(x) is not ast.Name]
        for file, read in reads:
            self._read(file, read, lead)
        return bool(reads)

    def _read(self, file: File, node: ast.expr, lead: _Lead) -> None:
        """A function that is running has been called, as by `app.run(main)`."""
        if isinstance(lead, Enum) or lead in self._named or file.call_of(node):
            self._add(file, node, lead)

    def _bind_definition(self, file: File, node: Definition, lead: _Lead) -> bool:
        """Its name stands for it even if it is decorated, and a decorator may keep it too."""
        is_read = self._bind_name(file, node, node.name, lead)
        for read in file.reads["self"] if lead is _Owner.OBJECT else ():
            if node in file.around(read):
                self._add(file, read, lead)
        for each in node.decorator_list if isinstance(lead, Enum) or lead in self._named else ():
            if "property" in file.word(each) or "contextmanager" in file.word(each):
                raise Hidden
            is_read |= self._give(file, each, None, node, lead)
        return is_read

    def _has_site(self, file: File, node: ast.AST, *, is_sure: bool = True) -> None:
        """The code around a place is a lead. An import may run a module's."""
        for outer in file.around(node):
            if type(outer) is ast.GeneratorExp:
                self._ask(file, outer, _Value.LOOP)
            elif isinstance(outer, _Comprehension):
                file.asks.add(end_of(outer))
            elif isinstance(outer, Function):
                if any(isinstance(each, ast.Yield | ast.YieldFrom) for each in ast.walk(outer)):
                    self._return(file, outer, _Value.LOOP)
                return self._follow_function(file, outer)
        tests = (ast.unparse(each.test) for each in file.around(node) if type(each) is ast.If)
        is_sure = is_sure and "__name__ == '__main__'" not in tests
        if is_sure and (file.path, "<module>") not in self._running:
            raise Hidden
        return None

    def _return(self, file: File, function: ast.AST, lead: _Lead) -> None:
        assert isinstance(function, Function)
        self._results[function].add(lead)
        for spot in self._calls[function]:
            self._add(*spot, lead)
        if type(lead) is not _Owner:
            self._follow_function(file, function)
        elif isinstance(function, ast.Lambda):
            self._add(file, function, lead)
        else:
            self._bind_name(file, function, function.name, lead)

    def _follow_function(self, file: File, function: Function) -> None:
        name, owner = getattr(function, "name", "<lambda>"), file.parents[function]
        if function in self._named:
            return
        if self._results[function] or (file.path, name) not in self._running:
            self._named[function] = file
        if isinstance(function, ast.AsyncFunctionDef):
            raise Hidden
        if isinstance(function, ast.Lambda):
            self._read(file, function, function)
        elif function in self._named and name.startswith("__") and name.endswith("__"):
            gives: dict[str, set[_Lead]] = {"__call__": {function}, "__next__": {_Value.LOOP}}
            if type(owner) is not ast.ClassDef or name not in (*gives, "__init__", "__iter__"):
                raise Hidden
            self._results[function] |= gives.get(name, set())
            self._bind_definition(file, function, function)
            for read in (x for x in file.reads["self"] if owner in file.around(x)):
                for each in self._results[function]:
                    self._add(file, read, each)
            if not self._bind_definition(file, owner, function):
                self._unread.add(function)
        elif not self._bind_definition(file, function, function) and function in self._named:
            if type(owner) is ast.ClassDef and owner.bases:  # A library's class may call it.
                raise Hidden
            self._unread.add(function)

    def _follow_texts(self) -> None:
        """The program may come to a function by a text that has its name."""
        for function, home in list(self._named.items()):
            if type(function) is ast.FunctionDef:
                self._follow_owner(home, function)
                self._follow_scopes(home, function)
        for file, attribute in self._owned:
            for lead in self._globals[attribute.attr] if type(attribute.ctx) is ast.Load else ():
                self._add(file, attribute, lead)

    def _follow_owner(self, home: File, function: ast.FunctionDef) -> None:
        owner, kind = home.parents[function], _Owner.MODULE
        if isinstance(owner, ast.ClassDef):
            classes: list[tuple[File, Definition]] = [(home, owner)]
            for file, each in classes:  # A base's method may choose it too.
                self._bind_definition(file, each, kind := _Owner.OBJECT)
                bases = (file.word(x) for x in getattr(each, "bases", ()))
                classes += {x for name in bases for x in self._files.definitions(name)} - {*classes}
        stem = PurePath(home.path).stem
        for name in (stem, "modules", "import_module") if owner is home.tree else ():
            for file, read in self._files.reads(name):
                if file.is_imported(read):
                    self._add(file, read, kind)
        for file, node in self._chosen[kind]:
            self._choose(file, node, function)

    def _follow_scopes(self, home: File, function: ast.FunctionDef) -> None:
        is_method = isinstance(home.parents[function], ast.ClassDef)
        for file in self._files.matching(rf"\b{function.name}\b"):
            calls = (
                file.call_of(x) for name in _OPENS_SCOPE + _RUNS_TEXT for x in file.reads[name]
            )
            has_it = not is_method and (file is home or function.name in file.imports)
            for call in filter(None, calls):
                texts = (x for x in call.args if isinstance(x, ast.Constant | ast.JoinedStr))
                is_called = any(f"{function.name}(" in ast.unparse(each) for each in texts)
                if is_called or (has_it and file.dotted(call.func) in _OPENS_SCOPE):
                    self._choose(file, call, function)

    def _choose(self, file: File, node: ast.AST, function: ast.FunctionDef) -> None:
        self._unread.discard(function)
        if type(node) is ast.Call and file.word(node.func) not in _ONLY_FIND:
            self._ask(file, node, function)
        self._add(file, node, function)


def _held(lead: _Lead, is_held: bool = True) -> _Lead:
    return _Value.LOOPS if is_held and lead is _Value.LOOP else lead


def _paired(statement: ast.AST, values: list[ast.expr]) -> dict[ast.AST, ast.expr]:
    """The target of each value, in `a, b = x, y`."""
    match statement:
        case ast.Assign([ast.Tuple(targets)]) if ast.Starred not in map(type, targets + values):
            return dict(zip(values, targets, strict=True)) if len(values) == len(targets) else {}
    return {}


def _means(file: File, read: ast.expr, name: str, home: ast.AST) -> bool:
    """Whether it may read the variable that this function or module has."""
    if type(home) is ast.Module and file.is_imported(read):
        return True
    found = type(read) is ast.Name and file.home_of(name, read)
    return found is home or (type(found) is type(home) is ast.Module and "*" in file.imports)


def _parameters(arguments: ast.arguments) -> list[ast.arg]:
    return [each for each in ast.iter_child_nodes(arguments) if type(each) is ast.arg]


def _rest(function: ast.FunctionDef) -> list[ast.arg]:
    return [each for each in (function.args.vararg, function.args.kwarg) if each]


def _takers(
    file: File, function: ast.FunctionDef, call: ast.Call | None, given: ast.AST
) -> list[ast.arg]:
    """The parameters that may get this argument."""
    every, values = _parameters(function.args), list[ast.AST](call.args if call else [given])
    if type(given) is ast.keyword and given.arg:
        return [each for each in every if each.arg == given.arg] or _rest(function)
    if given not in values or ast.Starred in map(type, values):
        return every
    at, ordered = values.index(given), function.args.posonlyargs + function.args.args
    is_method = type(file.parents[function]) is ast.ClassDef
    takers = ordered[at : at + 1 + is_method]
    return [each for each in takers if each.arg not in ("self", "cls")] + _rest(function)


def _fields(given: ast.AST, classes: list[tuple[File, Definition]]) -> list[str]:
    """The attributes in which a namespace or a dataclass may keep this argument."""
    if type(given) is ast.keyword and given.arg:
        return [given.arg]
    statements = (x for _, each in classes for x in each.body)
    return [ast.unparse(each.target) for each in statements if type(each) is ast.AnnAssign]
