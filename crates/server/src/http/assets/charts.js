// Draws the workers' memory history. A sample is a percentage of the cap, or null where there is none.

const MARGIN = { left: 52, right: 8, top: 16, bottom: 18 };
const COLORS = { text: "#59636e", grid: "#e6eaee", band: "#cfe2f6", line: "#0b5cad", cap: "#c2261f" };
const MIN_ROW_PIXELS = 2;

/** Clears `canvas` at the screen's resolution, and returns its context with the plot area at the origin. */
function preparePlot(canvas) {
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = canvas.clientHeight * devicePixelRatio;
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  context.translate(MARGIN.left, MARGIN.top);
  context.font = "11px system-ui, sans-serif";
  const width = canvas.clientWidth - MARGIN.left - MARGIN.right;
  return { context, width, height: canvas.clientHeight - MARGIN.top - MARGIN.bottom };
}

function drawLabel(context, text, x, y, alignment, color = COLORS.text) {
  context.fillStyle = color;
  context.textAlign = alignment;
  context.fillText(text, x, y);
}

/** Plots the median worker as a line, in a band from the lowest worker to the highest. */
export function drawRangeChart(canvas, histories, sampleCount) {
  const { context, width, height } = preparePlot(canvas);
  const getY = (percent) => height * (1 - percent / 100);
  for (const percent of [0, 50, 100]) {
    const isCap = percent === 100;
    context.fillStyle = isCap ? COLORS.cap : COLORS.grid;
    context.fillRect(0, getY(percent), width, 1);
    drawLabel(context, isCap ? "cap" : `${percent}%`, -6, getY(percent) + 4, "right", isCap ? COLORS.cap : COLORS.text);
  }
  drawLabel(context, "Line: the median worker. Band: the lowest to the highest.", 0, -5, "left");
  const medianLine = new Path2D();
  const step = width / sampleCount;
  context.fillStyle = COLORS.band;
  let previousIndex = null;
  for (let index = 0; index < sampleCount; index++) {
    const values = histories.map((history) => history[index]).filter((value) => value !== null);
    if (values.length === 0) continue;
    values.sort((left, right) => left - right);
    context.fillRect(index * step, getY(values.at(-1)), step + 0.5, getY(values[0]) - getY(values.at(-1)));
    const point = [(index + 0.5) * step, getY(values[values.length >> 1])];
    if (previousIndex === index - 1) medianLine.lineTo(...point);
    else medianLine.moveTo(...point);
    previousIndex = index;
  }
  context.strokeStyle = COLORS.line;
  context.lineWidth = 1.5;
  context.stroke(medianLine);
}

const getHeatColor = (percent) => (percent > 100 ? COLORS.cap : `hsl(211 80% ${97 - percent * 0.72}%)`);

/** Draws one row a worker. Where they do not fit, a row shows the maximum of several, so no peak is hidden. */
export function drawHeatmap(canvas, histories, sampleCount, periodSeconds) {
  const { context, width, height } = preparePlot(canvas);
  const workersPerRow = Math.max(1, Math.ceil((histories.length * MIN_ROW_PIXELS) / height));
  const rowCount = Math.ceil(histories.length / workersPerRow);
  const [cellWidth, cellHeight] = [width / sampleCount, height / rowCount];
  for (let row = 0; row < rowCount; row++) {
    const group = histories.slice(row * workersPerRow, (row + 1) * workersPerRow);
    for (let index = 0; index < sampleCount; index++) {
      const percent = Math.max(...group.map((history) => history[index] ?? -1));
      if (percent < 0) continue;
      context.fillStyle = getHeatColor(percent);
      context.fillRect(index * cellWidth, row * cellHeight, cellWidth + 0.5, cellHeight + (cellHeight > 6 ? -1 : 0.5));
    }
  }
  drawLabel(context, "workers", -6, height / 2, "right");
  drawLabel(context, `${periodSeconds} s ago`, 0, height + 14, "left");
  drawLabel(context, "now", width, height + 14, "right");
  for (let percent = 0; percent <= 100; percent++) {
    context.fillStyle = getHeatColor(percent);
    context.fillRect(width - 126 + percent, -13, 1.5, 8);
  }
  drawLabel(context, "0%", width - 130, -5, "right");
  drawLabel(context, "cap", width, -5, "right");
  return workersPerRow;
}
