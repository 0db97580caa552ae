"""Finds, from the source, the counts that a program adds to `job.first_step`.

Such a count is of this process's own passes, as `i` is in `job.first_step + i`, so it starts anew.
The first step is followed through plain assignments and arguments, by name.
"""

import ast
import linecache
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import cache, cached_property
from itertools import permutations, product
from types import CodeType

from samestep.state.outside.frames import Span, running_frames
from samestep.state.outside.kinds import attributes_of
from samestep.system.own_code import is_own, is_own_file

_FUNCTIONS = ast.FunctionDef, ast.AsyncFunctionDef
_COUNT = "(count)"  # The word for a bar's `n`.
_AS_AN_OFFSET = ast.Add, ast.Sub, ast.Compare, ast.Subscript
_JOINS = ast.BinOp, ast.Compare, ast.Subscript
Place = tuple[ast.AST | None, str]  # A variable with its scope, or an attribute or key with none.
Term = tuple[ast.AST, str]  # An expression, with the name of the class in which it stands.


def _running() -> list[CodeType]:
    return [frame.f_code for frame in running_frames() if is_own(frame.f_code)]


def _follow(codes: list[CodeType]) -> set[Place]:
    """The places in their files that get the first step."""
    files = {code.co_filename: scopes_in(_source(code)) for code in codes}
    scopes = [(scope, each[0]) for each in files.values() for scope in each.values()]
    firsts: set[Place] = {(None, "first_step")}
    copies = [pair for scope, module in scopes for pair in _copies(scope, module, scopes)]
    nodes = ((node, *each) for each in scopes for node in nodes_of(each[0]))
    moved = {place_of(target, *at) for node, *at in nodes if (target := _advanced_by(node))}
    copies = [pair for pair in copies if pair[0] not in moved]
    while more := {target for target, source in copies if source in firsts} - firsts:
        firsts |= more
    return firsts


def _advanced_by(node: ast.AST) -> ast.AST | None:
    match node:
        case ast.AugAssign(target):
            return target
        case ast.Assign([target], ast.BinOp() as value) if word_of(target) in _operands(value):
            return target
    return None


class FirstStep:
    """What the running code does with `job.first_step`. Make it when the loop begins."""

    def __init__(self) -> None:
        codes = _running()
        self.counts: dict[CodeType, frozenset[str]] = {}  # By function, the variables added to it,
        self.attributes: dict[str, list[Term]] = defaultdict(list)  # and the attributes and keys.
        self._nodes: list[ast.AST] = []
        self._bars: dict[str, bool | None] = {}
        self._firsts, self._texts = {"first_step"}, set(map(_source, codes))
        if not any("first_step" in text for text in self._texts):
            return
        files, firsts = [scopes_in(text) for text in self._texts], _follow(codes)
        self._nodes = [node for scopes in files for node in ast.walk(scopes[0])]
        self._firsts, added = {name for _, name in firsts}, set[Place]()
        for scope, module in ((scope, each[0]) for each in files for scope in each.values()):
            for node in nodes_of(scope):
                terms = {place_of(each, scope, module) for each in _terms(node)}
                added |= terms - firsts if terms & firsts else set()
                for each in _terms(node) if terms & firsts else ():
                    if (place := place_of(each, scope, module)) not in firsts and not place[0]:
                        self.attributes[place[1]].append(self._term(each))
        for code in codes:
            line = 0 if code.co_name == "<module>" else code.co_firstlineno
            own = scopes_in(_source(code)).get(line)
            self.counts[code] = frozenset(name for scope, name in added if own and scope is own)

    @cached_property
    def joined(self) -> set[tuple[str, str]]:
        """Each word that is computed from it, with each other that arithmetic joins to that."""
        firsts, found = self._spread(_operands, self._nodes), set[tuple[str, str]]()
        totals = set[str]()  # A count of all steps, less the first, gives this process's.
        for node in (each for each in self._nodes if type(each) is ast.BinOp):
            left, right = _operands(node.left), _operands(node.right)
            is_since = type(node.op) is ast.Sub and word_of(node.right) in firsts
            totals.update([word_of(node.left)] if is_since else [])
            found.update(product(left & firsts, right - firsts))
            found.update(() if is_since else product(right & firsts, left - firsts))
        return {pair for pair in found if pair[1] not in totals}

    def terms(self, word: str) -> list[Term]:
        """Those with this last word that arithmetic may join to it."""
        return self._joined_terms.get(word, [])

    @cached_property
    def _joined_terms(self) -> dict[str, list[Term]]:
        firsts, found = {first for first, _ in self.joined}, defaultdict(list)
        sums = (x for x in self._nodes if type(x) is ast.BinOp and _operands(x) & firsts)
        for node in filter(word_of, {x for each in sums for x in ast.walk(each)}):
            found[word_of(node)].append(self._term(node))
        return found

    def _term(self, node: ast.AST) -> Term:
        classes = (x for x in self._nodes if type(x) is ast.ClassDef and node in ast.walk(x))
        return node, next((each.name for each in classes), "")

    def may_bound(self, function: str, shorter_by: int) -> bool:
        """Whether it may be why a `range` or an `islice` has another bound than the saver's."""
        heads = (x.iter for x in self._all_nodes if isinstance(x, ast.For | ast.comprehension))
        is_in_a_head = any(_words(each) & self._swayed for each in heads)
        is_read = any(word_of(each) == "first_step" for each in self._all_nodes)
        return (shorter_by > 0 and is_read) or is_in_a_head or self.may_reach(function)

    def may_reach(self, function: str) -> bool:
        """Whether it may go into a call of this function."""
        calls = (each for each in self._all_nodes if type(each) is ast.Call)
        return any(_words(x) & self._swayed for x in calls if word_of(x.func).endswith(function))

    def counts_from(self, bar: str) -> bool | None:
        """Whether the program places this bar by it, or uses the count as an offset from it.

        None if the two meet in another way. Then either count may be wrong in a new process.
        """
        if bar not in self._bars:
            self._bars[bar] = self._counts_from(bar)
        return self._bars[bar]

    def _counts_from(self, bar: str) -> bool | None:
        def words(node: ast.AST) -> set[str]:
            read = (x.value for x in ast.walk(node) if type(x) is ast.Attribute and x.attr == "n")
            return _words(node) | ({_COUNT} if bar in map(word_of, read) else set())

        counts = self._spread(words, self._nodes, [_COUNT])
        firsts = self._spread(_words, self._nodes) - counts
        loops = (x for x in self._nodes if isinstance(x, ast.For | ast.comprehension))
        items = {word for x in loops if _words(x.iter) & firsts for word in _words(x.target)}

        def meet(*terms: ast.AST) -> bool:
            return any(x & counts and y & firsts for x, y in permutations(map(words, terms), 2))

        found: bool | None = False
        shown = set[ast.AST]()
        for node in self._nodes:  # An outer one comes first.
            match node:
                case ast.Call(function, _, keywords) if "tqdm" in word_of(function):
                    if any(
                        words(x) & firsts for x in keywords if x.arg in ("initial", "total", None)
                    ):
                        return True
                case ast.Assign([ast.Attribute(owner, "n"), *_], value) if word_of(owner) == bar:
                    if words(value) & firsts:
                        return True
                case ast.Call(ast.Attribute(owner, method), values) if word_of(owner) == bar:
                    if method in ("reset", "update") and any(words(x) & firsts for x in values):
                        return True
                    shown.update(ast.walk(node))
                case ast.Call(ast.Name("print")):
                    shown.update(ast.walk(node))
                case ast.BinOp(count, ast.Sub(), first) | ast.Compare(count, _, [first]) if meet(
                    count, first
                ) and self._is_about(first):
                    pass  # Only a count of all steps is measured against it.
                case ast.expr() if meet(*ast.iter_child_nodes(node)):
                    if isinstance(getattr(node, "op", node), _AS_AN_OFFSET):
                        return True
                    found = found if node in shown else None
                case ast.BinOp() | ast.Compare() | ast.Subscript() if node not in shown:
                    found = None if words(node) & counts and words(node) & items else found
        return found

    def _is_about(self, node: ast.AST) -> bool:
        """Whether this is the first step, give or take a constant."""
        terms = (each for each in _terms(node) if type(each) is not ast.Constant)
        return self._firsts.issuperset(map(word_of, terms))

    @property
    def may_choose(self) -> bool:
        """Whether it may decide which loop the program enters."""
        tests = (x.test for x in self._nodes if isinstance(x, ast.If | ast.While))
        is_tested = any(_words(test) & self._swayed for test in tests)
        return is_tested or self.may_reach("range") or self.may_reach("islice")

    @cached_property
    def _swayed(self) -> set[str]:
        return self._spread(_words, self._all_nodes)

    @cached_property
    def _all_nodes(self) -> list[ast.AST]:
        """With those of any other file of the program's that names it."""
        others = [text for text in own_sources().values() if "first_step" in text]
        texts = {*others, *self._texts} if others or self._nodes else ()
        return [node for text in texts for node in ast.walk(scopes_in(text)[0])]

    def _spread(
        self, words: Callable[[ast.AST], set[str]], nodes: list[ast.AST], seeds: Iterable[str] = ()
    ) -> set[str]:
        flows: list[tuple[str, set[str]]] = []
        for node in nodes:
            match node:
                case ast.FunctionDef(name):
                    results = (x.value for x in nodes_of(node) if type(x) is ast.Return)
                    flows += ((name, words(each)) for each in results if each)
                case ast.Assign([ast.Tuple(targets)], ast.Tuple(values)):
                    flows += zip(map(word_of, targets), map(words, values), strict=False)
                case ast.Assign([ast.Tuple(targets)], value) | ast.Assign(targets, value):
                    flows += ((word_of(each), words(value)) for each in targets)
                case ast.AugAssign(target, _, value) | ast.AnnAssign(
                    target, _, ast.expr() as value
                ):
                    flows.append((word_of(target), words(value)))
                case ast.Call(function, values, keywords):
                    flows += ((each.arg or "", words(each.value)) for each in keywords)
                    for names in self._parameters.get(word_of(function), ()):
                        flows += zip(names, map(words, values), strict=False)
        found = set(seeds or self._firsts)
        while more := {target for target, used in flows if target and used & found} - found:
            found |= more
        return found

    @cached_property
    def _parameters(self) -> dict[str, list[list[str]]]:
        found = defaultdict(list)
        for each in (node for node in self._nodes if isinstance(node, _FUNCTIONS)):
            found[each.name].append([x.arg for x in each.args.args if x.arg not in ("self", "cls")])
        return found


def _terms(node: ast.AST) -> list[ast.AST]:
    """Those that a sum adds."""
    match node:
        case ast.BinOp(left, ast.Add(), right):
            return _terms(left) + _terms(right)
        case ast.BinOp(left, ast.Sub(), ast.Constant()):
            return _terms(left)
    return [node]


def word_of(node: ast.AST) -> str:
    match node:
        case ast.Name(word) | ast.Attribute(_, word) | ast.Subscript(_, ast.Constant(str(word))):
            return word
    return ""


def _words(node: ast.AST) -> set[str]:
    return set(map(word_of, ast.walk(node))) - {""}


def _operands(node: ast.AST) -> set[str]:
    match node:
        case ast.BinOp(left, _, right):
            return _operands(left) | _operands(right)
        case ast.Call(ast.Name("int" | "max" | "min" | "divmod"), values):
            return set[str]().union(*map(_operands, values))
    return {word_of(node)} - {""}


def uses_results(sources: Iterable[str]) -> bool:
    """Whether the program does anything with what a `.result()` gives."""
    nodes = [x for text in sources if ".result" in text for x in ast.walk(scopes_in(text)[0])]
    dropped = {getattr(x.value, "func", None) for x in nodes if type(x) is ast.Expr}
    return any(type(x) is ast.Attribute and x.attr == "result" for x in {*nodes} - dropped)


def prints_in(code: CodeType) -> tuple[Span, ...]:
    """Where its file calls `print`, other than into a file."""
    return tuple(
        ((node.lineno, node.col_offset), (node.end_lineno or 0, node.end_col_offset or 0))
        for node in ast.walk(scopes_in(_source(code))[0])
        if type(node) is ast.Call and getattr(node.func, "id", "") == "print"
        if all(each.arg != "file" for each in node.keywords)
    )


def _copies(
    scope: ast.AST, module: ast.AST, scopes: list[tuple[ast.AST, ast.AST]]
) -> Iterator[tuple[Place, Place]]:
    """Each place that the scope gives a value, with the place from which that comes."""
    for node in nodes_of(scope):
        pairs: list[tuple[ast.AST, ast.AST]] = []
        match node:
            case ast.Assign([ast.Tuple(targets)], ast.Tuple(values)):
                pairs += zip(targets, values, strict=False)
            case ast.Assign(targets, value):
                pairs += ((each, value) for each in targets)
            case ast.AnnAssign(target, _, ast.expr() as value) | ast.NamedExpr(target, value):
                pairs.append((target, value))
            case ast.Call(ast.Name(name) | ast.Attribute(attr=name), arguments, keywords):
                for called, home in scopes:
                    if isinstance(called, _FUNCTIONS) and _called_as(called, home) == name:
                        names = [x.arg for x in called.args.args if x.arg not in ("self", "cls")]
                        given = [*zip(names, arguments, strict=False)]
                        for key, each in given + [(x.arg or "", x.value) for x in keywords]:
                            yield (called, key), place_of(each, scope, module)
        for one, other in pairs:
            if (place := place_of(one, scope, module))[1]:
                yield place, place_of(other, scope, module)


def place_of(node: ast.AST, scope: ast.AST, module: ast.AST) -> Place:
    match node:
        case ast.Name(name):
            return scope if name in _variables(scope) else module, name
        case ast.Attribute(attr=name) | ast.Subscript(slice=ast.Constant(str(name))):
            return None, name
    return None, ""


@cache
def _called_as(function: ast.FunctionDef | ast.AsyncFunctionDef, module: ast.AST) -> str:
    classes = (x for x in ast.walk(module) if type(x) is ast.ClassDef and function in x.body)
    return next((x.name for x in classes), "") if function.name == "__init__" else function.name


@cache
def _variables(scope: ast.AST) -> set[str]:
    nodes = list(nodes_of(scope))
    stored = {x.id for x in nodes if type(x) is ast.Name and type(x.ctx) is ast.Store}
    shared = {name for x in nodes if type(x) is ast.Global for name in x.names}
    return (stored | {x.arg for x in nodes if type(x) is ast.arg}) - shared


def nodes_of(scope: ast.AST) -> Iterator[ast.AST]:
    """Without those of the functions that it defines."""
    for node in ast.iter_child_nodes(scope):
        if not isinstance(node, _FUNCTIONS):
            yield node
            yield from nodes_of(node)


def own_sources() -> dict[str, str]:
    """The text of each module of the program that has been imported, by its file."""
    modules = map(attributes_of, list(sys.modules.values()))
    files = {x: each for each in modules if type(x := each.get("__file__")) is str}
    own = (x for x in files if x.endswith(".py") and is_own_file(x))
    return {x: "".join(linecache.getlines(x, files[x])) for x in own}


def scopes_of(code: CodeType, scopes: dict[int, ast.AST]) -> list[ast.AST]:
    line = 0 if code.co_name == "<module>" else code.co_firstlineno
    if code.co_name == "<lambda>":
        return [x for x in ast.walk(scopes[0]) if type(x) is ast.Lambda and x.lineno == line]
    return [scopes[line]] if line in scopes else []


def _source(code: CodeType) -> str:
    return "".join(linecache.getlines(code.co_filename))


@cache
def scopes_in(source: str) -> dict[int, ast.AST]:
    """A file's functions, by their first lines. The module itself is at 0."""
    try:
        tree = ast.parse(source)
    except (SyntaxError, ValueError):
        tree = ast.parse("")
    functions = (x for x in ast.walk(tree) if isinstance(x, _FUNCTIONS))
    return {0: tree} | {min(y.lineno for y in (x, *x.decorator_list)): x for x in functions}
