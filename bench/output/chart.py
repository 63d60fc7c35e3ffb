"""Line charts as inline SVG."""

import math
from dataclasses import dataclass, field
from html import escape

from bench.output.comparison import format_number

Point = tuple[float, float]

_WIDTH, _HEIGHT = 960, 270
_LEFT, _RIGHT, _TOP, _BOTTOM = 72, 930, 22, 226
_CHARACTER_WIDTH = 6.5


class _Axis:
    def __init__(self, values: list[float], is_logarithmic: bool, pixels: tuple[int, int]) -> None:
        self._is_logarithmic = is_logarithmic
        self._pixels = pixels
        positive = [value for value in values if value > 0] or [1]
        if is_logarithmic:
            first, last = (math.floor(math.log10(function(positive))) for function in (min, max))
            last += max(positive) > 10**last or first == last
            self.ticks = [10.0**exponent for exponent in range(first, last + 1)]
        else:
            magnitude = 10.0 ** math.floor(math.log10(max(positive)) - 1)
            step = next(
                magnitude * factor
                for factor in (2, 5, 10, 20)
                if magnitude * factor * 8 >= max(positive)
            )
            self.ticks = [step * index for index in range(math.ceil(max(positive) / step) + 1)]

    def locate_value(self, value: float) -> float:
        """Returns the pixel coordinate of `value`, clamped to the axis."""
        transform = math.log10 if self._is_logarithmic else float
        low, high = self.ticks[0], self.ticks[-1]
        position = transform(min(max(value, low), high))
        fraction = (position - transform(low)) / (transform(high) - transform(low))
        return round(self._pixels[0] + fraction * (self._pixels[1] - self._pixels[0]), 1)


@dataclass
class Chart:
    x_label: str
    y_label: str
    is_x_logarithmic: bool = False
    is_y_logarithmic: bool = False
    lines: list[tuple[str, list[Point]]] = field(default_factory=list)  # Colors with points.
    bands: list[tuple[float, float, str]] = field(default_factory=list)  # Labelled x intervals.

    def render_svg(self) -> str:
        points = [point for _, line in self.lines for point in line]
        x_axis = _Axis([x for x, _ in points], self.is_x_logarithmic, (_LEFT, _RIGHT))
        y_axis = _Axis([y for _, y in points], self.is_y_logarithmic, (_BOTTOM, _TOP))
        elements = self._render_bands(x_axis) + self._render_axes(x_axis, y_axis)
        for color, line in self.lines:
            coordinates = " ".join(
                f"{x_axis.locate_value(x)},{y_axis.locate_value(y)}" for x, y in line
            )
            elements.append(f'<polyline stroke="{color}" points="{coordinates}"/>')
        return f'<svg viewBox="0 0 {_WIDTH} {_HEIGHT}" role="img">{"".join(elements)}</svg>'

    def _render_axes(self, x_axis: _Axis, y_axis: _Axis) -> list[str]:
        elements = [
            f'<text x="{(_LEFT + _RIGHT) / 2}" y="{_HEIGHT - 6}">{escape(self.x_label)}</text>',
            f'<text transform="rotate(-90)" x="{-(_TOP + _BOTTOM) / 2}" y="14">'
            f"{escape(self.y_label)}</text>",
        ]
        for tick in x_axis.ticks:
            x = x_axis.locate_value(tick)
            elements.append(f'<path d="M{x} {_TOP}V{_BOTTOM}"/>')
            elements.append(f'<text x="{x}" y="{_BOTTOM + 18}">{format_number(tick)}</text>')
        for tick in y_axis.ticks:
            y = y_axis.locate_value(tick)
            elements.append(f'<path d="M{_LEFT} {y}H{_RIGHT}"/>')
            elements.append(
                f'<text class="y" x="{_LEFT - 6}" y="{y + 4}">{format_number(tick)}</text>'
            )
        return elements

    def _render_bands(self, x_axis: _Axis) -> list[str]:
        elements = []
        label_end = 0.0
        shown_labels = set()
        for begin, end, label in sorted(self.bands):
            x = x_axis.locate_value(begin)
            size = f'width="{max(2, x_axis.locate_value(end) - x)}" height="{_BOTTOM - _TOP}"'
            elements.append(
                f'<rect x="{x}" y="{_TOP}" {size}><title>{escape(label)}</title></rect>'
            )
            if x >= label_end and label not in shown_labels:  # Every band also has a tooltip.
                elements.append(f'<text class="band" x="{x}" y="{_TOP - 6}">{escape(label)}</text>')
                label_end = x + (len(label) + 1) * _CHARACTER_WIDTH
                shown_labels.add(label)
        return elements
