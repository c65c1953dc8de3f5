package io.lazyjoin.spark.planner

import java.util.Locale

import org.apache.spark.sql.execution.datasources.VariantMetadata
import org.apache.spark.sql.types._

/** The types whose values mean the same to lazyjoin as to Spark. */
object Types {

  /** Whether lazyjoin can read such values from Parquet, carry them, and give them back. */
  def isCarried(dataType: DataType): Boolean = dataType match {
    case array: ArrayType => isCarried(array.elementType)
    case map: MapType => isCarried(map.keyType) && isCarried(map.valueType)
    case struct: StructType =>
      val names = struct.map(_.name.toLowerCase(Locale.ROOT))
      names.nonEmpty && names.distinct == names && !isVariant(struct) &&
      struct.forall(it => isCarried(it.dataType))
    case other => isCompared(other)
  }

  /**
   * Spark's optimizer turns a variant into a struct of the parts that a query asks for. No file has
   * such members, so lazyjoin would read them as null.
   */
  private def isVariant(struct: StructType): Boolean =
    struct.exists(_.metadata.contains(VariantMetadata.METADATA_KEY))

  /**
   * Whether lazyjoin orders such values as Spark does. Both put NaN above all other numbers and
   * take the two zeros as equal. `StringType` equals no string type with a collation or a length.
   */
  def isCompared(dataType: DataType): Boolean = dataType match {
    case BooleanType | FloatType | DoubleType | StringType | BinaryType => true
    case DateType | TimestampType | TimestampNTZType => true
    case decimal: DecimalType => decimal.scale >= 0
    case other => isInteger(other)
  }

  /** Keys are compared bit by bit, which is not how Spark compares NaNs and zeros. */
  def isKey(dataType: DataType): Boolean = isCompared(dataType) && !isFloat(dataType)

  /** It marks each field that it changes, since Spark reads bytes from more files than strings. */
  def textAsBytes(field: StructField): StructField = {
    val metadata = new MetadataBuilder().withMetadata(field.metadata)
    if (hasOwnText(field.dataType)) metadata.putBoolean("lazyjoin.text", true)
    field.copy(dataType = textAsBytes(field.dataType), metadata = metadata.build())
  }

  private def hasOwnText(dataType: DataType): Boolean = dataType match {
    case array: ArrayType => hasOwnText(array.elementType)
    case map: MapType => hasOwnText(map.keyType) || hasOwnText(map.valueType)
    case other => other == StringType
  }

  private def textAsBytes(dataType: DataType): DataType = dataType match {
    case StringType => BinaryType
    case array: ArrayType => ArrayType(textAsBytes(array.elementType), array.containsNull)
    case map: MapType =>
      MapType(textAsBytes(map.keyType), textAsBytes(map.valueType), map.valueContainsNull)
    case struct: StructType => StructType(struct.map(member => textAsBytes(member)))
    case other => other
  }

  def isInteger(dataType: DataType): Boolean =
    Seq(ByteType, ShortType, IntegerType, LongType).contains(dataType)

  def isFloat(dataType: DataType): Boolean = dataType == FloatType || dataType == DoubleType
}
